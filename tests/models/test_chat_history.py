"""Every part of a history reaches the prompt, whatever the template expects of ids and order."""

import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerpool.models.chat_template import ChatTemplate
from tests.models.tokenizer_files import CHATML

# These have the restrictions of the templates of Mistral Nemo, Llama 3.1 and Hermes 3.
MISTRAL = """
{%- set system = messages[0].content if messages[0].role == "system" else none %}
{%- set turns = messages if system is none else messages[1:] %}
{%- for m in turns if m.role != "tool" and not m.tool_calls %}
  {%- if m.role != loop.cycle("user", "assistant") %}{{ raise_exception("order") }}{% endif %}
{%- endfor %}
{%- if tools %}{{ tools | tojson }}{% endif %}
{%- for m in turns %}
  {%- for id in m.tool_calls | map(attribute="id") | list or [m.tool_call_id or "123456789"] %}
    {%- if id | length != 9 or not id.isalnum() %}{{ raise_exception("id") }}{% endif %}
  {%- endfor %}
  {%- if m.role == "user" %}[INST]
    {{- system ~ "\\n\\n" if system and loop.last }}{{ m.content }}[/INST]
  {%- elif m.tool_calls %}[TOOL_CALLS][
    {%- for call in m.tool_calls %}{{ dict(call.function, id=call.id) | tojson }}{% endfor %}]</s>
  {%- elif m.role == "tool" %}[RESULT]{{ m.tool_call_id }} {{ m.content }}
  {%- else %}{{ m.content }}</s>
  {%- endif %}
{%- endfor %}"""
LLAMA = """
{%- if tools %}{{ tools | tojson }}{% endif %}
{%- for m in messages %}
  {%- if m.tool_calls | length > 1 %}{{ raise_exception("one call") }}{% endif %}
  {%- set is_first_turn = loop.index0 == (messages[0].role == "system") | int %}
  {{- "<user>" if is_first_turn else "<" ~ m.role ~ ">" }}
  {%- if m.tool_calls %}{% set f = m.tool_calls[0].function %}
    {{- {"name": f.name, "parameters": f.arguments} | tojson }}
  {%- else %}{{ m.content }}{% endif %}
{%- endfor %}"""
HERMES = """
{%- for tool in tools %}
  {{- tool.function.name + tool.function.description }}{{ tool.function.parameters.properties }}
{%- endfor %}
{%- for m in messages %}<{{ m.role }}>
  {%- for call in m.tool_calls %}<tool_call>{{ call.function | tojson }}</tool_call>
  {%- else %}{{ m.name + ":" if m.role == "tool" }}{{ m.content }}{% endfor %}
{%- endfor %}"""
NO_SYSTEM = """
{%- for m in messages %}
  {%- if m.role != loop.cycle("user", "assistant") %}{{ raise_exception("order") }}{% endif %}
  {{- m.content }};
{%- endfor %}"""
TEMPLATES = {
    "mistral": (MISTRAL, MISTRAL),
    "llama": (LLAMA, LLAMA),
    "hermes": (CHATML, HERMES),
    "no system": (NO_SYSTEM, NO_SYSTEM),
}
TOOLS = [{"type": "function", "function": {"name": "add"}}]
SYSTEM, USER = {"role": "system", "content": "rule"}, {"role": "user", "content": "question"}


def create_calls(*call_ids, content=""):
    calls = [
        {"id": item, "type": "function", "function": {"name": "add", "arguments": {"a": index}}}
        for index, item in enumerate(call_ids)
    ]
    return {"role": "assistant", "content": content, "tool_calls": calls}


def create_result(call_id, content):
    return {"role": "tool", "content": content, "tool_call_id": call_id}


def render_prompt(name, messages, tools=TOOLS):
    return ChatTemplate(*TEMPLATES[name], {}).render_prompt(messages, tools, {})


@st.composite
def draw_history(draw):
    """Texts are `text0`, `text1` and so on; the call with `value3` has the result `result3`."""
    messages = []
    kinds = st.sampled_from(["system", "user", "assistant", "calls"])
    for index, kind in enumerate(draw(st.lists(kinds, min_size=1, max_size=7))):
        if kind != "calls":
            messages.append({"role": kind, "content": f"text{index}"})
            continue
        id_strategy = st.sampled_from(["a", "call_0123456789abcdef", "call00000", "abc-12345"])
        call_ids = draw(st.lists(id_strategy, min_size=1, max_size=3, unique=True))
        calls = create_calls(*call_ids, content=draw(st.sampled_from(["", f"text{index}"])))
        results = []
        for offset, call in enumerate(calls["tool_calls"]):
            call["function"]["arguments"] = {"a": f"value{index}{offset}"}
            results.append(create_result(call["id"], f"result{index}{offset}"))
        messages += [calls, *draw(st.permutations(results))]
    return messages


@pytest.mark.parametrize("tools", [TOOLS, []])
@pytest.mark.parametrize("name", TEMPLATES)
def test_every_part_appears_once_and_results_follow_their_calls(name, tools):
    template = ChatTemplate(*TEMPLATES[name], {})

    @settings(max_examples=300, deadline=None)
    @given(draw_history())
    def check_history(messages):
        prompt = template.render_prompt(messages, tools, {})
        pattern = r"(?:text|value|result)\d+"
        assert sorted(re.findall(pattern, prompt)) == sorted(re.findall(pattern, str(messages)))
        assert re.findall(r"value(\d+)", prompt) == re.findall(r"result(\d+)", prompt)
        texts = [m["content"] for m in messages if m["role"] != "system" and "text" in m["content"]]
        assert [text for text in re.findall(r"text\d+", prompt) if text in texts] == texts

    check_history()


def test_mistral_history_keeps_its_system_prompt_and_pairs_its_ids():
    calls = create_calls("call_0123456789", "abcDEF123", content="Adding.")
    results = [create_result("abcDEF123", "second"), create_result("call_0123456789", "first")]
    prompt = render_prompt("mistral", [SYSTEM, USER, calls, *results], [])
    assert prompt == (
        "[INST]rule\n\nquestion[/INST]Adding.[TOOL_CALLS]["
        '{"name": "add", "arguments": {"a": 0}, "id": "call00000"}'
        '{"name": "add", "arguments": {"a": 1}, "id": "abcDEF123"}]</s>'
        "[RESULT]call00000 first[RESULT]abcDEF123 second"
    )


def test_llama_history_has_one_call_in_a_turn():
    greeting = {"role": "assistant", "content": "Hello."}
    results = [create_result("b", "second"), create_result("a", "first")]
    prompt = render_prompt("llama", [greeting, USER, create_calls("a", "b"), *results], [])
    assert prompt == (
        "<user><assistant>Hello.<user>question"
        '<assistant>{"name": "add", "parameters": {"a": 0}}<tool>first'
        '<assistant>{"name": "add", "parameters": {"a": 1}}<tool>second'
    )


def test_second_system_message_does_not_become_the_first_user_message():
    assert (
        render_prompt("llama", [SYSTEM, SYSTEM, USER], []) == "<system>rule\n\nrule<user>question"
    )


def test_tool_template_gets_the_fields_that_it_requires():
    prompt = render_prompt("hermes", [USER, create_calls("a"), create_result("a", "2")])
    call = '<tool_call>{"name": "add", "arguments": {"a": 0}}</tool_call>'
    assert prompt == f"add{{}}<user>question<assistant>{call}<tool>add:2"


def test_history_that_the_template_accepts_is_unchanged():
    messages = [{"role": "assistant", "content": "Hello."}, USER, USER, SYSTEM]
    expected = "".join(f"<|im_start|>{m['role']}\n{m['content']}<|im_end|>\n" for m in messages)
    assert render_prompt("hermes", messages, []) == expected + "<|im_start|>assistant"


@pytest.mark.parametrize(
    "ending",
    ["", '{{ raise_exception("no user") if not messages[1:] and messages[0].role == "system" }}'],
)
def test_system_message_without_another_reaches_the_prompt(ending):
    template = ChatTemplate(*[MISTRAL.replace("and loop.last", "and loop.first") + ending] * 2, {})
    assert template.render_prompt([SYSTEM], TOOLS, {}).endswith("[INST]rule[/INST]")


def test_call_with_xml_parameters_is_not_a_llama_call():
    source = (
        "{{ tools }}{% for m in messages %}{{ m.content }}{% for call in m.tool_calls %}"
        "<tool_call><function={{ call.function.name }}></function></tool_call>"
        "{% endfor %}{% endfor %}"
    )
    assert ChatTemplate(source, source, {}).tool_traits.tool_format is None
