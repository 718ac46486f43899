"""The pool's store: opening, copying and guarding it, managed etcd, and its shared documents."""
