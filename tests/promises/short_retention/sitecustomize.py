"""Shortens a coordinator's retention time, which has no option, so that a soak spans several."""

import os

from layerpool.gateway.requests import expiry

expiry.DEFAULT_RETENTION_S = float(os.environ["PROMISES_RETENTION_S"])
