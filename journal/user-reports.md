# Failures that users of similar systems reported

Problem: the test suite grew from the design, so it could miss what breaks in practice. We took 30
reports from the trackers of Petals, exo, llama.cpp, GPUStack, vLLM and others, looked for the test
that covers each kind of failure, and wrote the missing ones in `tests/pool/test_user_reports.py`.
Paths are relative to `tests/`; a name without a path is in that new file.

| # | Failure (report) | Test |
| --- | --- | --- |
| 1 | A host sleeps in mid-generation (ollama 4072) | `test_streams_survive_a_frozen_owner_and_its_return`; `wake_wrong_node` in `promises/faults.py` checks that its results are refused |
| 2 | A replacement starts at position zero (petals 587) | `test_streams_survive_the_loss_of_an_owner_and_of_its_replacement` |
| 3 | Huge logs and spinning CPUs after kills (exo 1823) | `desktop/test_logs.py::test_rotation_bounds_the_total_size`, `desktop/test_pool.py::test_idle_pool_uses_almost_no_cpu`. **Partial:** no soak of days |
| 4 | A quick rejoin counts twice (parallax 166) | `test_twenty_restarts_leave_one_identity` |
| 5 | Uncovered layers leave the pool down (parallax 79) | `test_pool_refuses_requests_until_enough_memory_returns`; 2 covers the unattended recovery |
| 6 | Clock skew marks workers dead (gpustack 1577) | `simulation/test_simulation.py::test_invariants_hold`: each process's clocks are offset by up to 28 hours. **Partial:** no clock jumps while a process runs |
| 7 | A restart cancels maintenance mode (gpustack 4207) | `desktop/test_pool.py::test_drain_survives_restarts_of_the_worker_and_the_coordinator` |
| 8 | A slower machine lowers throughput (exo 489) | `test_slow_joiner_takes_no_layers`; `planner/test_pipeline.py::test_a_joiner_gets_layers_unless_its_link_is_slow` |
| 9 | Rebalancing verdicts flip (petals 389) | `planner/test_pipeline.py::test_noise_moves_no_layer_after_calibration`, `planner/test_estimation.py::test_a_sharp_slowdown_is_detected_in_about_a_second` |
| 10 | Rebalancing leaks caches (petals 154) | `test_memory_returns_to_its_baseline_after_100_layer_moves` |
| 11 | Only powers of two work (distributed-llama 26) | `planner/test_pipeline.py::test_standbys_absorb_a_fault_without_a_replay` (3, 7 and 23 simulated nodes); most process tests use 3 |
| 12 | The memory setting is a hint (llama.cpp 8112) | The `memory` invariant in `simulation/invariants.py`; the peak in the test for 10; `desktop/test_pool.py::test_lower_memory_limit_moves_layers_away` |
| 13 | Other programs' memory is ignored (gpustack 2852) | `desktop/test_limits.py::test_sampler_follows_memory_pressure`, `planner/test_pipeline.py::test_a_node_sheds_layers_within_10_s_of_a_lower_memory_limit`. **Partial:** the pressure is simulated |
| 14 | Inference locks the owner out (ollama 10575) | `desktop/test_addresses.py` checks the niceness. **Partial:** the slowdown is a speed, so it is measured in [new-user-trial.md](new-user-trial.md); Windows was never run |
| 15 | Every node downloads from the internet (exo 1257) | `pool/test_migration.py::test_origin_sends_each_layer_once_to_several_pipelines` |
| 16 | Each launch resends the weights (llama.cpp 10095) | `test_warm_restart_transfers_no_weights` |
| 17 | An error page is appended to a file (exo 639) | `pool/test_migration.py::test_corrupt_weight_files_are_fetched_again` |
| 18 | Neighbours form separate clusters (exo 2271) | `desktop/test_addresses.py::test_worker_rejoins_after_an_address_change_and_a_reboot_without_mdns` |
| 19 | The wrong interface is advertised (gpustack 3795) | `desktop/test_config.py::test_wired_lan_is_preferred_to_vpn_container_and_wireless_interfaces` |
| 20 | A changed address is not propagated (gpustack 362) | Both tests in `desktop/test_addresses.py` |
| 21 | A protocol mismatch blocks hosts (llama.cpp 26392) | `transport/test_endpoint.py::test_version_mismatch_names_both_versions`, `desktop/test_pool.py::test_rolling_restart_loses_no_stream`. **Partial:** only one release exists |
| 22 | The worker port is unsafe (llama.cpp 13061) | `transport/test_endpoint.py::test_peer_without_pool_credentials_is_refused`, `transport/test_frames.py`, `security/test_enrollment.py::test_malformed_request_gets_an_error`, `gateway/test_admin.py::test_routes_need_the_right_key` |
| 23 | The start of a stop string leaks (vllm 3574) | Both tests in `gateway/test_text.py` |
| 24 | Characters that span tokens are garbled (llama.cpp 4446) | `models/test_tokenizer.py::test_split_characters_are_emitted_whole`, `gateway/test_resume.py::test_every_cursor_continues_exactly` |
| 25 | Generation outlives its client (vllm 10806) | `test_disconnect_frees_queued_and_running_requests`; `gateway/test_completions.py::test_disconnect_closes_the_stream` |
| 26 | An oversized prompt gets a 200 (llama.cpp 14566) | `gateway/test_completions.py::test_bad_request_names_the_parameter` |
| 27 | LiteLLM hides an in-stream error (litellm 40578) | `gateway/test_third_party_clients.py::test_answers_and_errors_reach_the_caller`; skipped unless LiteLLM is installed |
| 28 | `max_completion_tokens` is ignored (langchain 30113) | `gateway/test_completions.py::test_token_limits` |
| 29 | A nonstandard model list (open-webui 2533) | `gateway/test_completions.py::test_models` |
| 30 | Batching changes the output (vllm 4112) | `models/llama/test_forward.py::test_bits_do_not_depend_on_batch_chunks_threads_or_instruction_set`. **Partial:** 400 concurrent sequences are verified only by `layerpool bench`, on the synthetic model |

## What the new tests found

No defect in serving. The first version of the test for 10 hung in its first drain, and looked like
a planner bug. It was the test's model: one worker could hold the weights, but not also the cache of
one full context, which the planner requires. The pool was right to wait, but neither `status` nor a
log said why. `layerpool status` now does.

The test for 10 makes 100 layer moves in 14 drains, not 100 drains, to stay near half a minute.
