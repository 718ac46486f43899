# Joiners with a blocked port got the only server excluded

**Found by** an independent tester (a model) of the desktops.

**Symptom.** One worker held the whole model. Two small workers joined with blocked ports. In half of the runs the large
one was excluded, and every request got a 503 from then on.

**Cause.** Both ends of a failed pair were tested in random order, and the first that failed with most of its peers was
excluded, whatever memory was left. No outage ended such an exclusion.

**Fix.** An owner is judged after those of its failed peers that own nothing. Independently of who was blamed,
`DetourPolicy` checks on each tick that the workers without failed connections hold the model. If not, it searches an
order of stages that avoids the failed links, tests its hops, admits its nodes, and excludes the other ends.

**Rejected on paper.** Blaming by the direction of the failure: a firewall that drops both directions gives none.

**Cost.** After an exclusion that leaves too little memory, the 503s begin up to 0.5 s later, while an order is tested.

**Test.** `tests/simulation/test_cut_links.py::test_unreachable_joiners_are_excluded_instead_of_the_owners`.
