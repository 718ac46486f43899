"""The request ledger: the only owner of requests' states, of the keys' limits and of usage."""
