"""Runs the nginx configuration of docs/deployment.md in front of a local pool."""

import contextlib
import re
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from tests.gateway.fakes import find_free_port

NGINX = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")

needs_nginx = pytest.mark.skipif(NGINX is None, reason="needs nginx")


def read_documented_block(language):
    manual = (Path(__file__).parents[2] / "docs/deployment.md").read_text(encoding="utf-8")
    section = manual.partition("## One URL for clients")[2]
    return re.search(rf"```{language}\n(.*?)```", section, re.DOTALL)[1]


@contextlib.contextmanager
def run_proxy(pool, directory):
    """Yield the proxy's URL. A coordinator's certificate stands in for the office's."""
    recipe = read_documented_block("nginx")
    upstreams = (url.removeprefix("http://") for url in pool.urls)
    recipe = re.sub(r"192\.168\.1\.\d+:8000", lambda _: next(upstreams), recipe)
    recipe = re.sub(r"office\.(pem|key)", "https.pem", recipe)
    recipe = recipe.replace("/etc/nginx/layerpool", str(pool.get_data_directory("coordinator-0")))
    port = find_free_port()
    recipe = recipe.replace("listen 8443", f"listen 127.0.0.1:{port}")
    temporary_paths = "".join(
        f"{module}_temp_path {directory}/{module};"
        for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {temporary_paths}\n{recipe} }}"
    )

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen([NGINX, "-e", "stderr", "-c", directory / "nginx.conf"]) as nginx:
        try:
            pool.wait_until(is_listening, "nginx to listen", 30)
            yield f"https://127.0.0.1:{port}"
        finally:
            nginx.kill()
