# Mixtures of experts

## Problem

A dense 70B model gives one user of a pool of desktops about 1.5 tokens/s. The large models that CPUs can serve activate a tenth of their weights, and the
importer refused them. They must keep equal bits for any batch, read only the selected experts, and check what they read. No real weights were available.

## Decisions

- **Experts are stacked, as in GGUF.** `gate`, `up` and `down` are three matrices, and an expert is a range of panels. With a tensor for each expert, a Q4_K_M file of
  Qwen3-235B-A22B would have thousands of exceptions in its manifest. The panel checksums, the scrubber and the transfers needed no change.
- **One parallel loop for all selected experts.** One for each expert would have up to 768 barriers a layer. A task for each expert would leave threads
  idle at one token, which has 8 experts. Neither was built.
- **Outputs are added in ascending expert index.** Rows are sorted by expert, so this order needs no buffer for each selection, and no other token affects it.
- **Attention runs in chunks, and the experts after the last one.** Chunks of the whole layer would hold 70 tokens of Qwen3-235B-A22B in the buffer of 24 MB, and each would read the experts again.
- **The router is never quantized.** Calibration rescales only the channels that all experts share: 288 tokens give each of 128 experts 18, too few for its inner channels.
- **YaRN's attention factor is squared and applied to the queries**, so the cache and the rotation kernel are unchanged.

## The cost is concave

The speed probe used zero activations, so all of its rows would select the same experts. It now uses that: batches of equal random rows give the cost of a token, and one of distinct
rows the cost of reading experts. The alternative, a batch of 128 rows, would block a worker for up to a second on Mixtral-8x22B. Milliseconds of an `int4` layer, in the last of three probes:

| Tokens | 1 | 4 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- | --- |
| Qwen3-235B-A22B: predicted, measured | 6.7, 7.1 | 18.7, 19.6 | 54, 55 | 128, 126 | 353, 374 |
| Qwen3-30B-A3B: predicted, measured | 2.0, 2.2 | 5.3, 5.4 | 15.1, 15.8 | 36, 34 | 101, 109 |

Of all 30 pairs, 28 were within 14%, and two were 27% and 40% low. A line through 1 and 32 distinct rows would predict about 650 ms for 256 tokens.

About 25 expressions of the planner and the scheduler read `batch_s` and `token_s`. They stay linear: the estimator fits the line to the sizes in use, which is the tangent for one size.
With two distant sizes it is a chord, which underestimates the sizes between them until those occur too. The throughput of a pool with this cost was not compared with a linear one's.

## Wrong guesses

- A default of `query_scale = 1.0` changed the digest of every existing model, because msgspec omits a float default only if it is the same object. The known-answer tests caught it. The default is `None`.
- I took Mixtral's tokenizer settings to be Llama's. Running transformers showed that it ignores `tokenizer_class`, as for Mistral.
- With 3 of 18 random experts, `int8` rounding selects another expert for many tokens, and the median logit error is 6%. The accuracy tests of quantized imports select 15 of 18.
  How often a trained router changes its choice is unknown.

## Not built

Dense layers among the sparse ones, shared experts, and a layer's experts on several workers.

## Details that the manual omits

These describe commit b6cd5673, unless they name a release.

### Mixtures of experts

| Item | Behavior |
| --- | --- |
| Placement | A layer has all of its experts, so one worker must hold the whole layer: 1.4 GB of Qwen3-235B-A22B in `int4`. |
| Reads | A microbatch reads only the experts that its tokens select, and each once. An expert with more tokens than fit a buffer of 24 MB is read again for the rest. |
| Checks | The kernels check the experts that they read. The background check covers the others. |
| Router | Never quantized, and its inputs are float32. Equal probabilities select the lower index. |
| Cost | It is concave in the token count. The speed probe times the reading of experts apart, and the planner and the scheduler use a line through the microbatch sizes in use. |

**No mixture of experts has run with real weights**, so the accuracy of its quantized imports is unknown. These are the milliseconds of one layer of
Qwen3-235B-A22B's shape, which has 94, with random weights and evenly selected experts. One shared Zen 5 core, CPU time, medians of three to five rounds:

```sh
python benchmarks/llama_layer.py qwen3-235b-a22b Q4_8 Q8_0 --decode --tokens 1 4 16 64 256
```

| Tokens | 1 | 4 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- | --- |
| Expected experts of 128 | 8 | 29 | 82 | 126 | 128 |
| `int4`, AVX-512 VNNI, two runs | 4.6, 7.2 | 12, 20 | 39, 57 | 78, 110 | 247, 269 |
| `int4`, AVX2, two runs | 6.7, 8.9 | 22, 27 | 67, 87 | 166, 259 | 571, 897 |
| `int8`, AVX-512 VNNI | 9.2 | 26 | 73 | 194 | 458 |
| `int8`, AVX2 | 10 | 30 | 98 | 271 | 1,570 |
