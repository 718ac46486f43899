"""The pool's workers: their control connections, stored records, names and switches."""
