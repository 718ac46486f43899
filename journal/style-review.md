# Style review

A model that had not written the code read the Python sources under `src/`, compared them with notes
on the style of projects such as Petals and Dask, and ran a duplicate detector and vulture. The C
kernels and the dashboard were not read, and the tests only in part.

The tools found little: three unused functions, one of which vulture missed because `str` has a
method of the same name. None of the duplicates below was among the detector's 60 highest pairs,
because each copy had different lines.

## Changed

| Problem | Now |
| --- | --- |
| Two atomic writers. That of the desktop did not sync the directory, and left its temporary file after an error. | `write_private_file` |
| Two merges of a configuration file with options | `load_config` |
| Standby and cutover modes defined four times, roles twice | `settings.py`, `security/interface.py`; the planner's `StandbyMode` remained |
| Two copies each of the uvloop start, the descriptor limit, the cancellation of background tasks and the speed profile | one each |
| `testbed/pool.py`, 474 lines | 348, with `supervisor.py`, `host_commands.py`, `launcher_state.py` |
| `testbed/run.py`, 322 lines | 218, with `warm_up.py` |
| `server/etcd_member.py`, 440 lines | 329, with `etcd_roster.py`, `etcd_admin.py` |
| `models/reference.py`, 349 lines | 161, with `reference_requests.py`, `reference_runner.py` |
| `chat` among the admin commands; text formatting in the report | `cli/chat.py`, `testbed/summary.py` |
| Unused `LocalPool.partition` and `heal`; `sample_token`, which only a test called | removed |
| Names such as `facts`, `figures`, `_poll`, `_create`, `_rate_pool`, `LocalPool.kill`, `admit` | `metadata`, `metrics`, verb and noun |

## Not changed

- **One error format for invalid options.** The first `load_config` had one. A test failed: the
  coordinator names the key (`standby_mode`), the worker the option (`--cpu-fraction`). Each caller
  formats its own error again.
- **Option declarations** of `worker` and `coordinator`, the detector's top pair. They share names,
  but mostly differ in defaults and help.
- **`_send_stream`** in the two gateway APIs. Three statements do not repay a base class.
