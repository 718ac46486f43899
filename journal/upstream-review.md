# Review against upstream sources

## Problem

The store, the gateway and the importer were tested mostly with one release of each dependency, and
with small values. An independent review compared them with those projects' sources, and ran an
experiment wherever a binary was available.

## etcd

Read in `etcd-io/etcd`: `wal/decoder.go` and `embed/serve.go` of 3.4.16 to 3.4.30 and 3.5.0 to 3.5.7
(two constants); the flag definitions of 3.4.23, 3.5.33, 3.6.14 and 3.7.1; `etcdmain/config.go`,
`embed/config.go`, `etcdserver/bootstrap.go` and `pkg/flags/flag.go` of 3.6.14; `v3rpc/key.go`,
`rpctypes/error.go`, `v3_server.go`, `embed/serve.go` and `wal/decoder.go` of c34dc7e.

| Finding | Evidence | Change |
| --- | --- | --- |
| 3.4, and 3.5 before 3.5.5, cannot read a log entry of 10 MiB. The store allowed 16 MiB. | 3.4.23 acknowledged 11 MiB, and then exited at its restart with `max entry size limit exceeded`. It takes a prompt of over 2 million tokens. | The limit is 8 MiB. A test restarts etcd after the largest commit. |
| A request above `--max-request-bytes` was retried like an outage. | A 503 with etcd's default of 1.5 MiB. The write queue also refuses the requests behind it. | A 400 without a retry, for etcd's error and for gRPC's. An oversized checkpoint is omitted. |
| A nested transaction gets `--max-txn-ops` less the outer one's operations. | With the marker, the default of 128 leaves 126. | The gateway's batches have 126. A restore still needs the documented 256. |
| 3.6 exits if both names of `peer-skip-client-san-verification` are set, also through the environment. Both were. | Source only. 3.4 and 3.5 know the old name, and 3.7 the new one. | `etcd --version` selects the name. |
| Before 3.4.17 the JSON gateway fails on a response above 4 MiB. | The store's contract test fails on 3.4.16, the newest build of conda-forge. | Such a release is refused, and the installer no longer falls back to it. |

The other options that were checked exist in all four releases. The log's framing, checksum and rule
for torn writes match `store/etcd_log.py`, and the error texts for leases and learners are unchanged.
On 3.5.16, 22 of 23 store and membership tests passed. The last expected another text of a TLS alert,
and passes with that text added. 3.6 was not run: no package of it was found.

## SQLite

| Finding | Evidence | Change |
| --- | --- | --- |
| `secure_delete` does not erase the WAL, so expired prompts stayed on the disk of an idle pool. | A deleted value was found in `store.sqlite-wal`. | A truncating checkpoint once a minute. Its effect on latency was not measured. |
| On macOS, `synchronous = FULL` alone uses a plain `fsync`. | A mirror of SQLite's page "Synchronization Type Flags". Not run on macOS. | `fullfsync = ON`. |

## openai 3.77 for Python

Read: `_constants.py`, the retry rules in `_base_client.py`, `_streaming.py`, parts of
`lib/streaming/responses/_responses.py`, and the parameter and response types of the three APIs.

- `prompt_cache_options` got a 400, although the manual says that it is ignored. It now is.
- The usage of a response lacked the required `cache_write_tokens`. The SDK does not validate by
  default, so no test had noticed. One now validates a stream's events against the SDK's types.
- The SDK retries 408, 409, 429 and 5xx twice and follows `Retry-After`, which suits the gateway's
  statuses. The manual now says that a retry is a new request.

## transformers 5.27.1

Read: parts of `modeling_rope_utils.py`, `configuration_llama.py`, `modeling_utils.py`,
`tokenization_utils_base.py`, `generation/utils.py` and `utils/chat_template_utils.py`. The defaults,
the priority of `rope_scaling` over `rope_parameters`, and tied weights match. These did not. Each is
tested on a generated checkpoint, and none was seen in a published one.

| Layout | Before |
| --- | --- |
| A chat template with `{% generation %}` | Every chat request failed. |
| `bos_token` in `special_tokens_map.json` alone | The template omitted it silently. |
| `eos_token_id` in `generation_config.json` alone | Token 2 ended a stream as well. |
| `original_max_position_embeddings` outside the RoPE settings | It was ignored, although it has priority. |

`strftime_now` stays undefined on purpose. The safetensors library validates each file before the
importer reads its header; its source was not compared.

## Open points

| Question | Answer |
| --- | --- |
| Does a backup hold prompts? | Yes. The command and two manuals said so; the table in `api.md` now does too. |
| Does HTTPS work with an office's certificate? | Yes, with an intermediate authority: both clients, the commands, and a resume after a kill. The manual now says that the URL needs the certificate's host name. |
| Can a burst exceed a key's queue limit? | It could. With delayed writes, three keys had 20 requests each admitted, against limits of 4 per key and 8 in all. Unsaved requests now count. A key's limit still applies per coordinator. |

## Changes that were lost, and made again

Four changes above had been tested but never committed. A comparison of every row with the code found
no others.

| Change | Second implementation |
| --- | --- |
| Queue limits | The registry passes the keys of its unsaved requests to the router. That alone leaves a gap: a leader's report omits the requests in transit to it, and resets the router's own count. So the pool's limit applies to the larger of the reported queue and the gateway's streams without a token. `tests/gateway/test_queue_limits.py` failed in all six cases before. Simultaneous bursts on several coordinators can still exceed the pool's limit, until the requests are saved and reported. |
| etcd's version | Tested with stub binaries; 3.6 still was not run. An old etcd on `PATH` no longer satisfies the installer. |
| Checkpoint layouts | The priorities are those in transformers' source. `special_tokens_map.json` overrides `tokenizer_config.json`, but is not read if that has `added_tokens_decoder`. `llama3` RoPE without any original context length uses `max_position_embeddings`. |
| The TLS alert | Reproduced on 3.5.16: `tlsv1 alert unknown ca`. |

## The simulation's correction for seeds 160 and 196

The diagnosis was right: a first plan cannot start without `min_worker_count` workers. No invariant
or timeout was loosened. But the correction **was less strict**. It skipped every permanent fault of a
worker or a link whenever `min_worker_count` equalled the pool's size, in half of all seeds, although
the setting matters only while the store has no pipeline.

The harness now injects these faults again. It lowers the setting at healing, and only if the store has
no pipeline. Of seeds 0 to 399, 122 were affected. Only 5 of them, including 160 and 196, needed the
lower setting, and two failed through bugs of the product:

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 61 | A recovery never ends | The survivors' cache left no memory for the lost layers, and the leader preempted only while running. | After 6 s of recovery it preempts down to the planned capacity. |
| 388 | A paused worker keeps a microbatch | The frame was for its previous process, and waited for an assignment. | A worker without an assignment drops microbatches. |

Seed 61 has a blocked link, which first looked like the cause. It is not needed: with 40 clients and
one crash in a pool with little spare memory, 6 of 16 seeds were still stuck after 240 s, and none with
the fix. `tests/simulation/test_full_cache.py` keeps five. With both changes, seeds 0 to 229 pass and
all planted bugs are detected. Neither change was run under faults on real processes.
