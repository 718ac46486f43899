# An interim response broke the proxy's failover

**Found.** A tester of fixes (a model), with Python's openai package behind the documented nginx, versions 1.22 and 1.31. A coordinator was killed after it had sent `102 Processing` for [a chained stream](chained-request-ignores-timeout.md). nginx tried no other coordinator, and the client waited for 75 s before it got an error. A kill during the stream had the same effect.

**Cause.** nginx takes the 102 for the final response, and relays the real one as its body. The coordinator's death looks like the end of that body, so nginx keeps the client's connection open.

**First fix.** A request with the proxy's header got no interim response. Another tester of fixes (a model) found the same wait of 75 s with the nginx configuration of 0.3.0, which lacks that header.

**Fix.** An interim response also needs `Connection: keep-alive`. Python's package sends that hop-by-hop header, and nginx does not forward it.

**Cost.** Behind the proxy, the client's `timeout` must cover the rest of the previous response, as it must with Node's package.

**Test.** `test_proxy_gets_no_interim_response` in `tests/gateway/test_client_limits.py`.
