# Join tokens that expire

## Problem

The printed command had a token that never expired, and stayed in the process list while the worker ran. Any
local user of any desktop could enroll a machine, which then sees activations and token ids, at any later time.

## Expiry

| Option | Result |
| --- | --- |
| Tokens for one use | One command could no longer be pasted on 24 desktops. |
| A new record in the policy every day | The list of tokens is append-only, since revocations index it, and every worker receives it. It would grow for ever. |
| The expiry inside the secret, under its HMAC | Chosen. It needs no write, and neither the token's format nor the enrollment protocol changes, because nodes treat the secret as opaque. Revocation by id covers all renewals. |

The expiry is the end of the next UTC day and not "now plus a day", so that all coordinators and a restored pool
show the same token. An existing pool's first token has no expiry inside, so its record gets one at the upgrade.

## The process list

| Option | Result |
| --- | --- |
| Print `LAYERPOOL_JOIN_TOKEN=... layerpool worker` | Not valid in PowerShell, and does nothing for the commands that people have saved. |
| `exec` again with the token in the environment | Starts Python twice, and changes the process id on Windows. |
| `setproctitle` | Chosen. The token is still visible while Python starts, which the expiry bounds. |
