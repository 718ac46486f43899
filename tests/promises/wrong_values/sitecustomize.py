"""Makes a worker compute wrong activations and cache entries while a flag file exists.

Layers are deterministic, so without this a stale node's results would look correct.
"""

import os

from layerpool.models.synthetic.kernel import KernelLayer

FLAG_PATH = os.environ["PROMISES_WRONG_VALUES_FLAG"]
compute_forward = KernelLayer.forward


def compute_wrong_forward(self, activations, *arguments, **options):
    if os.path.exists(FLAG_PATH):
        activations = activations ^ 0x55
    outputs = compute_forward(self, activations, *arguments, **options)
    return outputs ^ 0x33 if os.path.exists(FLAG_PATH) else outputs


KernelLayer.forward = compute_wrong_forward
