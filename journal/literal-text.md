# Text in and out: exact decoding, literal messages, end tokens

## Problem

Checks of 0.1.0 found right token ids with wrong text. A Llama 2 tokenizer lost the answer's first space; a last token
that ended inside a character lost its complete characters too; a newline byte followed by an incomplete character
raised "Invalid prefix" from the library's `DecodeStream`. In the other direction, `<|im_end|>` in a user's message
became the real token. And a fine-tune that named its end token only in `tokenizer_config.json` never stopped.

## Decoding

The definition is `decode(prompt + output)` minus `decode(prompt)`. A property test compares it after every token,
with stop strings, on a byte-level, a Metaspace and a byte-fallback tokenizer.

| Option | Outcome |
| --- | --- |
| `DecodeStream` with the prompt as context | Not built: it would fix the space, but it has no flush, and it raises when later tokens change earlier text. |
| Bytes per token through an incremental UTF-8 decoder | Not built: it differs from `decode`. ByteFallback turns a whole run of byte tokens into U+FFFD if any part is invalid, a valid newline included. |
| Decode a window of at most 12 tokens; hold back a final U+FFFD and any run of byte tokens | Chosen. 1.4 to 2.5 µs a token against 0.3 to 0.6 µs before (SmolLM2, best of nine, four runs). |

Holding back a run delays a Llama 2 newline by one token, and would make `stop: "\n"` end one token late. So stop
strings are also matched against the text as it would be if the answer ended now.

A special token has no text, so a stop string that contains one never matched. Matching against the text with special
tokens visible would make `stop: "_"` end at an invisible `<|im_start|>`. Instead, only the special tokens that a stop
string contains whole are shown, each as a lone surrogate, which decoded text cannot contain.

## Messages stay text

| Option | Outcome |
| --- | --- |
| `encode_special_tokens` for each message's content | Not built: it misses added tokens that are not special, and encoding pieces separately changes the merges and the Metaspace prefix at each seam. |
| Mark the template's tokens in its source | Not built: Phi-3 and Zephyr build theirs as `'<|' + role + '|>'`. |
| A marker inside each occurrence in the request | Not built: Qwen3's template splits an assistant's history at `</think>`, which must still match. |
| A marker in front of each occurrence | Chosen. |

The marker is 29 random digits. My first idea, a lone surrogate, fails when a template prints a dictionary: `repr`
escapes it, and the token behind it would be live again. A prompt with markers is encoded in one piece by a second
tokenizer whose control tokens have secret names; building it took 0.27 s, at the first such prompt. Every other prompt
takes the old path and gets the old ids. The scan raised the encoding of a 3,000-token chat from 0.2 ms to 0.6 to
1.2 ms, off the event loop.

Two further routes to a forged token have tests: a message that ends with `<|im_` before text that starts with `end|>`,
and a normalizer that lowercases `<|IM_END|>`. Added tokens that are only words or whitespace stay tokens, as some
vocabularies encode indentation with them.

## End tokens

Adding the tokenizer's end tokens to the manifest would change the model's digest, and stored requests would get
`model_changed`. Kept in the manifest under the old digest, they would end a stored request earlier than its client saw.
So each new request stores them as its own `stop_token_ids`. Old imports get the fix, and old requests keep their tokens.
The end-of-turn token is the control token that the template writes directly after an assistant's content.

## Answers that outlast the SDK's timeout

| Option | Outcome |
| --- | --- |
| Recognize a retry by a hash of its body | Not built: two equal requests without a seed must differ, and three attempts still end at 1,800 s. |
| `102 Processing` | Not built: it keeps the status free, but it does not help a client whose timer runs until the final headers. |
| Whitespace before the JSON | Chosen, for clients that send the SDK's headers, after half of their timeout. |

Whitespace commits to the status 200. An error after that cuts the connection, because the SDK would return a
complete error body as an answer whose `choices` is `None`.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Where a checkpoint's tokenizer settings come from

| Setting | Source |
| --- | --- |
| End of an answer | `eos_token_id` of `config.json` and `generation_config.json` (for Llama and Mistral, 2 if neither has it); `eos_token` and `eot_token` of `tokenizer_config.json` and `special_tokens_map.json`; the token that the template writes after an assistant's turn; the special tokens `<\|end_of_text\|>`, `<\|endoftext\|>`, `<\|eom_id\|>` and `<\|eot_id\|>`; `stop_strings` of `generation_config.json` |
| Chat template | `chat_template.jinja`, or else `tokenizer_config.json`. It may use `{% generation %}` and `strftime_now`. If it refuses an empty answer in a history, that message is omitted. |
| Template for requests with tools | `additional_chat_templates/tool_use.jinja`, the template named `tool_use` in `tokenizer_config.json` or in a GGUF file, or else the chat template |
| The template's special tokens | `tokenizer_config.json`. If that has no `added_tokens_decoder`, `special_tokens_map.json` has priority. An absent one has the default of `LlamaTokenizer`, `GPT2Tokenizer` or `Qwen2Tokenizer`, if that is the class. |
| `split_special_tokens` | The text of special tokens is plain text, also in the template. |
| Normalizer and word boundaries | `tokenizer.json`, even where transformers 5 substitutes those of `GPT2Tokenizer` or `Qwen2Tokenizer` |
| Added tokens | `tokenizer.json`, then `added_tokens_decoder` and the named tokens of `tokenizer_config.json`. An id on which the two disagree is refused. Without `added_tokens_decoder`, also `added_tokens.json` and `special_tokens_map.json`. |
| Spaces before text | `tokenizer.json`, or `legacy` and `add_prefix_space` of `tokenizer_config.json` where transformers 5 applies them: with the classes `LlamaTokenizer`, `GPT2Tokenizer` and `Qwen2Tokenizer`, except for Mistral and Mixtral |
| Context length | `max_position_embeddings`, or YaRN's `factor` times `original_max_position_embeddings` if that is more. Less with the coordinator's `--max-context-tokens`. A pool serves once it holds the cache of 2,048 tokens; a prompt that exceeds its memory is refused with both numbers. |

A GGUF file gives the prompt ids and the end tokens of its safetensors checkpoint, as far as it records them. It does not
record whether a SentencePiece tokenizer adds a space after each special token, so none is added; for one that does (`legacy`
in transformers), pass `--tokenizer`. If the file omits the model's sliding window, pass that as `--max-context-tokens`.
