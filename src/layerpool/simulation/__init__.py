"""The production coordinators and workers on simulated machines, in virtual time."""
