# HTTPS by default

## Problem

With default options, 0.1.0 served the API on all addresses in plain HTTP. API keys, the admin key and
prompts crossed the LAN readable, and the manual only warned of it. An office has no public
certificate for a desktop's address, so the default must work with none.

## Which authority signs

| Option | Result |
| --- | --- |
| The authority of the nodes | Rejected. Its workers' certificates have the server usage, a common name that the enrolling worker chooses, and no alternative names. curl and Python then match the common name against the host, so any holder of the worker token could serve HTTPS as a coordinator. Adding alternative names to new certificates would leave the old ones valid for ten years. |
| A third authority, generated and stored | Needs a migration of `coordinator.json` and of backups, and agreement among coordinators that upgrade at different times. |
| A third authority, derived from the pool's token key | Chosen. Every coordinator and every backup of 0.1.0 already has the input. With a serial number from the public key and deterministic ECDSA, `authority.pem` has equal bytes everywhere. |

Issuing a certificate for whatever name a client sends in SNI would have saved `--https-name`, but
would make a coordinator a valid server for any site that an attacker redirects to it.

## Name constraints

0.2.0's authority had none, because the names of later coordinators are unknown, so a browser that imported it
trusted the pool for every site. Its `notBefore` of 1969, meant for a reset clock in any time zone, made Firefox
and rustls reject it. Neither was noticed because only OpenSSL and Chromium had been tried.

| Option | Result |
| --- | --- |
| Exactly the current addresses and names | Every DHCP change or new coordinator would need a new file on every client. |
| A fixed set: private networks, `.local`, `.internal`, `.lan` | Never changes, but breaks bare host names and `--https-name`, and covers intranets under `corp.local`. |
| Exclude all public top-level domains | Permits bare names, but needs a list of over a thousand that changes. |
| Private networks, and the coordinators' names from the policy | Chosen. The file changes only with a new name or public network. |

- The key and the subject stay, so files of 0.2.0 keep working and nothing enrolls again. A new key would not
  withdraw the trust in an old import either, since the coordinators can always derive the old key. The serial
  number depends on the constraints, because NSS refuses two certificates with one issuer and serial number.
- One name outside the constraints invalidates a whole certificate. With a single certificate, a third
  coordinator's host name would have broken clients that reach it by address with an older file. So each name has
  its own certificate, selected by SNI, and a VPN's public address is left out.
- A permitted name includes its subdomains, and `dev`, `app` and `work` are both host names and top-level
  domains. Each name's subdomains are therefore excluded.

## A changed address

The advertised address is in the lease, the policy, etcd's peer URL, mDNS, join tokens and `access.json`. Updating
each in place would be six paths that run once a year. The coordinator instead closes and reopens its node, which is
the tested path of a restart; connections to the old address are dead anyway. It does so only for an address at
least as good as the old one, so an unplugged cable does not move it to `docker0` and back.

## How the bundled client trusts it

It must work with a URL and a key alone, on a machine that has no file of the pool.

| Option | Result |
| --- | --- |
| Trust on first use | The first call, which has the admin key, is unprotected. |
| The authority's fingerprint inside each key | Works only for new keys. |
| A proof by the key's digest | Chosen. The store has the SHA-256 of each key, and only its first 48 bits are public as the key id. The server returns `authority.pem` with an HMAC under the whole digest. It works for keys of 0.1.0, and costs one failed handshake and one request for each URL and client. |

A server that relays the real answer gains nothing, since it has no certificate from that authority.
A mistyped key now fails before the 401, so that error names both causes.

## One port for both protocols

A plain request to a TLS socket gets only a reset. The listener therefore looks at the first byte, and
answers plain requests from the network with `https_required`. The same check keeps loopback plain
on a wildcard address. It polls for that byte with a doubling delay, because the event loop on Windows
has no `add_reader`.

## Cost

`python -m tests.gateway.measure_throughput 5000 5000 https`, one run each, on a shared machine with a
load of 35 to 45 on 32 cores, and OpenSSL 3.0:

| Protocol | Admitting 5,000 new connections | Streaming | Resident memory |
| --- | --- | --- | --- |
| HTTP | 1.7 s | 0.43 cores | 306 MB |
| HTTPS | 39 s | 0.46 cores | 536 MB |

Streaming costs little more, but a handshake took 4.0 ms of the server's CPU time, and 4.7 ms of the
single client process. Without session tickets it took 3.5 ms; they stay, for browsers and proxies.
A coordinator's failover in a pool of 5,000 streams therefore takes tens of seconds longer than over
plain HTTP, which remains a limit. A proxy does not remove it unless it speaks plain HTTP to the pool.

The listener accepts 128 connections in each iteration of the event loop, and the leaders share that
loop. With 2,000 connections, two runs each:

| Handshakes in an iteration | Admission | Longest delay of the loop |
| --- | --- | --- |
| Unlimited | 15.2 and 13.9 s | 250 and 522 ms |
| 8, the newest first (chosen) | 14.1 and 13.6 s | 69 and 94 ms |

The first version of the client let every concurrent request discover the authority by itself, with
three handshakes each. 5,000 streams were then not admitted within 60 s. They now share one probe.

## Wrong guess

`SSL_CERT_FILE` alone seemed to cover curl. curl 7.88 failed with it in an environment that also set
`SSL_CERT_DIR`, and worked in an empty one. The printed line now sets `CURL_CA_BUNDLE` too.

Checked with curl 7.88, the openai SDK 3.77, Python 3.13.16, Chromium and nginx.
