"""Drives Debian's Firefox over WebDriver BiDi. Playwright needs commands that its ESR lacks."""

import asyncio
import contextlib
import json
import shutil

import aiohttp

FIREFOX = shutil.which("firefox-esr") or shutil.which("firefox")
TIMEOUT_S = 120
KEY_VALUES = {"\n": "\ue007", "Shift": "\ue008", "Control": "\ue009"}


class FirefoxError(Exception):
    pass


class FirefoxKeyboard:
    """Has the methods of Playwright's keyboard."""

    def __init__(self, page):
        self._page = page

    async def type(self, text):
        for character in text:
            await self.press(character)

    async def press(self, combination):
        values = [KEY_VALUES.get(key, key) for key in combination.split("+")]
        actions = [{"type": "keyDown", "value": value} for value in values]
        actions += [{"type": "keyUp", "value": value} for value in reversed(values)]
        await self._page.perform_actions({"type": "key", "id": "keyboard", "actions": actions})


class FirefoxPage:
    def __init__(self, socket):
        self.keyboard = FirefoxKeyboard(self)
        self._socket = socket
        self._context = None

    async def send_command(self, method, **parameters):
        await self._socket.send_json({"id": 0, "method": method, "params": parameters})
        response = await self._socket.receive_json(timeout=TIMEOUT_S)
        if response["type"] == "error":
            raise FirefoxError(response["message"])
        return response["result"]

    async def start_session(self):
        await self.send_command("session.new", capabilities={})
        self._context = (await self.send_command("browsingContext.create", type="tab"))["context"]

    async def goto(self, url):
        await self.send_command(
            "browsingContext.navigate", context=self._context, url=url, wait="complete"
        )

    async def perform_actions(self, source):
        await self.send_command("input.performActions", context=self._context, actions=[source])

    async def evaluate(self, expression):
        """Return a primitive value, as Playwright's method of this name does."""
        target = {"context": self._context}
        result = await self.send_command(
            "script.evaluate", expression=expression, target=target, awaitPromise=True
        )
        if result["type"] == "exception":
            raise FirefoxError(result["exceptionDetails"]["text"])
        return result["result"].get("value")


@contextlib.asynccontextmanager
async def open_firefox_page(profile_directory, loopback_names):
    preferences = {
        "network.dns.localDomains": ",".join(loopback_names),
        "network.proxy.type": 0,
        "services.settings.server": "data:,#remote-settings-dummy/v1",
    }
    (profile_directory / "user.js").write_text(
        "".join(f'user_pref("{name}", {json.dumps(x)});\n' for name, x in preferences.items())
    )
    options = ("--headless", "--profile", profile_directory, "--remote-debugging-port", "0")
    log_path = profile_directory / "firefox.log"
    with log_path.open("w") as log:
        process = await asyncio.create_subprocess_exec(FIREFOX, *options, stdout=log, stderr=log)
    try:
        async with asyncio.timeout(TIMEOUT_S):
            while "ws://" not in (text := log_path.read_text()) or not text.endswith("\n"):
                await asyncio.sleep(0.1)
        url = next(word for word in text.split() if word.startswith("ws://"))
        async with aiohttp.ClientSession() as session, session.ws_connect(f"{url}/session") as ws:
            page = FirefoxPage(ws)
            await page.start_session()
            yield page
    finally:
        process.kill()
        await process.wait()
