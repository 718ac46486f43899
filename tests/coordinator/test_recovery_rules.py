"""Seeded faults against the recovery rules, with a model of etcd and of the disks."""

import copy
import itertools
import random
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from layerpool.coordinator.storage.etcd import recovery
from layerpool.coordinator.storage.etcd.recovery import (
    ClusterIdentity,
    History,
    LogCopy,
    MemberReport,
    PeerEntry,
)
from layerpool.security.interface import PeerIdentity
from layerpool.store.etcd_log import LogPosition

SEED_COUNT = 1500
STEP_COUNT = 80


@dataclass
class Disk:
    entry: PeerEntry
    peers: dict = field(default_factory=dict)
    lost_ids: frozenset = frozenset()
    history: History | None = None
    log: tuple = ()  # of (term, write id)
    is_damaged: bool = False


class PoolModel:
    """At most one cluster runs. A member that is not in `voters` is stopped or partitioned."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.ids = itertools.count(1)
        self.names = [f"c{index}" for index in range(self.random.choice([2, 3, 3, 5]))]
        self.disks = {name: self.create_disk(name) for name in self.names}
        self.acknowledged_writes = set()
        self.create_cluster(self.names)

    def create_disk(self, name):
        return Disk(PeerEntry(PeerIdentity(name, "coordinator", str(next(self.ids))), None))

    def create_cluster(self, names):
        self.expected_writes, self.images, self.may_diverge = set(), {}, False
        peers = {name: self.create_disk(name).entry for name in names}
        cluster = ClusterIdentity(0, str(next(self.ids)), (names[0],))
        history = History(cluster, next(self.ids), (), peers[names[0]].identity.certificate_id)
        for name in names:
            self.disks[name] = Disk(peers[name], peers, history=history, log=((1, 0),))
        self.voters, self.leader, self.pool_names = set(names), names[0], set(names)

    def create_report(self, name):
        disk, log_copy = self.disks[name], None
        if disk.history:
            position = LogPosition(disk.log[-1][0], len(disk.log))
            log_copy = LogCopy(disk.history, position, disk.is_damaged)
        return MemberReport(
            disk.entry, disk.peers, disk.lost_ids, disk.history, False, "stop", log_copy
        )

    def select_subset(self, names):
        return self.random.sample(sorted(names), self.random.randint(1, len(names)))

    def write_entry(self):
        """A partition limits the entry to some of the voters."""
        if not self.voters:
            return
        leader = self.disks[self.leader]
        entry = (leader.log[-1][0], next(self.ids))
        receivers, log = {self.leader, *self.select_subset(self.voters)}, (*leader.log, entry)
        for name in receivers:
            self.disks[name].log = log
        enrolled_names = self.create_report(self.leader).get_enrolled_names()
        if 2 * len(receivers) > len(self.voters) and recovery.is_majority(
            receivers, enrolled_names
        ):
            assert 2 * len(receivers) > len(enrolled_names), "a minority acknowledged a write"
            self.expected_writes.add(entry)

    def save_image(self):
        name = self.random.choice(self.names)
        self.images[name] = copy.copy(self.disks[name])

    def fail_disk(self):
        name, fault = (
            self.random.choice(self.names),
            self.random.choice(["old", "empty", "corrupt"]),
        )
        self.voters = set() if name == self.leader else self.voters - {name}
        if fault == "corrupt":
            self.disks[name].is_damaged = True
        elif fault == "empty":
            self.disks[name] = self.create_disk(name)
        elif name in self.images:
            self.disks[name] = copy.copy(self.images[name])
            self.may_diverge = True  # the image may hold entries that a recovery did not see

    def restore_backup(self):
        """The coordinators that are off keep their data directories."""
        self.create_cluster(self.select_subset(self.names))

    def recover_cluster(self, absent_names=()):
        self.voters = set()
        reports = {n: self.create_report(n) for n in self.names if n not in absent_names}
        for name, own in reports.items():
            related = {key: item for key, item in reports.items() if recovery.is_related(own, item)}
            peers = {key: peer for item in related.values() for key, peer in item.peers.items()}
            peers |= {key: item.entry for key, item in related.items() if item.history}
            related = {key: replace(item, peers=peers) for key, item in related.items()}
            is_complete = (peers.keys() | self.pool_names) <= {*related, *absent_names}
            if is_complete and recovery.select_source(related) == name:
                self.start_source(name, related)
                return
        has_copy = recovery.get_intact_copies(reports).keys() & self.pool_names
        assert self.may_diverge or not has_copy, "an intact copy did not recover"

    def start_source(self, name, reports):
        disk = self.disks[name]
        intact_logs = [self.disks[key].log for key in reports if not self.disks[key].is_damaged]
        self.expected_writes &= set().union(*intact_logs)
        assert not disk.is_damaged, "a damaged copy is the source"
        assert self.expected_writes <= set(disk.log), "the source lacks an acknowledged write"
        disk.history = recovery.extend_history(reports[name].copy, reports, str(next(self.ids)))
        disk.lost_ids = recovery.select_lost_ids(reports[name], reports)
        disk.peers = reports[name].peers
        disk.log += ((disk.log[-1][0] + 1, next(self.ids)),)
        self.voters, self.leader = {name}, name

    def recover_without_minority(self):
        self.may_diverge = True
        self.recover_cluster(self.select_subset(self.pool_names)[: (len(self.pool_names) - 1) // 2])

    def join_members(self):
        for name in self.select_subset(self.names) if self.voters else ():
            own, live = self.create_report(name), self.create_report(self.leader)
            if name in self.voters or not recovery.can_join(own, live):
                continue
            disk, leader = self.disks[name], self.disks[self.leader]
            if own.copy and recovery.is_log_contained(name, own.copy, live.history):
                missing = self.acknowledged_writes.intersection(disk.log).difference(leader.log)
                assert not missing, "a deleted copy has a write that its replacement lacks"
            disk.history, disk.log, disk.is_damaged = leader.history, leader.log, False
            self.voters.add(name)
            self.pool_names.add(name)
            for voter in self.voters:
                self.disks[voter].peers = live.peers | {name: disk.entry}
                self.disks[voter].lost_ids = live.lost_ids - {disk.entry.identity.certificate_id}

    def run_steps(self):
        weights = {
            self.write_entry: 30,
            self.join_members: 30,
            self.recover_cluster: 20,
            self.save_image: 6,
            self.fail_disk: 8,
            self.recover_without_minority: 3,
            self.restore_backup: 1,
        }
        for step in self.random.choices(list(weights), weights.values(), k=STEP_COUNT):
            step()
            self.acknowledged_writes |= self.expected_writes


def run_seeds():
    for seed in range(SEED_COUNT):
        try:
            PoolModel(seed).run_steps()
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise


def test_no_fault_sequence_loses_a_write_that_an_intact_disk_holds():
    run_seeds()


def select_highest_generation(reports):
    copies = recovery.get_intact_copies(reports)
    ranks = [(item.history.cluster.generation, item.position, key) for key, item in copies.items()]
    return max(ranks)[-1] if ranks else None


def get_all_copies(reports):
    return {name: report.copy for name, report in reports.items() if report.copy}


@pytest.mark.parametrize(
    ("rule_name", "faulty_rule", "message"),
    [
        ("is_majority", lambda *_: True, "a minority acknowledged"),
        ("select_source", select_highest_generation, "the source lacks"),
        ("is_related", lambda *_: True, "the source lacks|did not recover"),
        ("get_intact_copies", get_all_copies, "a damaged copy is the source"),
        ("is_log_contained", lambda *_: True, "a deleted copy has|the source lacks"),
    ],
)
def test_faulty_rule_is_detected(monkeypatch, rule_name, faulty_rule, message):
    monkeypatch.setattr(recovery, rule_name, faulty_rule)
    with pytest.raises(AssertionError, match=message):
        run_seeds()


@pytest.mark.parametrize(
    ("majority_label", "third_label", "expected_names"),
    [
        ((1, 0, "a"), (1, 1, "abc"), "c"),  # a recovery by c, which had no second member yet
        ((1, 2, "abc"), (1, 1, "abc"), "ab"),
        ((1, 1, "ab"), (1, 2, "abc"), "ab"),  # --lost-coordinator c, after its two attempts
        ((2, 0, "a"), (1, 1, "abc"), "ab"),  # a restore while c was off
        ((1, 0, "c"), (1, 1, "c"), "ab"),  # c ran alone on an image from before the joins
    ],
)
def test_source_among_copies_of_earlier_releases(majority_label, third_label, expected_names):
    """A label is etcd's cluster id, the generation and the participants."""
    peers = {name: PeerEntry(PeerIdentity(name, "coordinator", name), None) for name in "abc"}
    reports = {}
    for name, label in {"a": majority_label, "b": majority_label, "c": third_label}.items():
        history = History(ClusterIdentity(label[1], str(label), tuple(label[2])), label[0])
        log_copy = LogCopy(history, LogPosition(2, 10))
        reports[name] = MemberReport(peers[name], peers, frozenset(), history, False, "1", log_copy)
    assert recovery.select_source(reports) in set(expected_names)


@pytest.mark.parametrize("names", ["a", "ab", "abc", "abcde"])
def test_members_that_lack_space_keep_the_newest_logs_on_a_majority(names):
    """Even if all redundant copies are deleted at once. An index of 0 is a member without a log."""
    peers = {name: PeerEntry(PeerIdentity(name, "coordinator", name), None) for name in names}
    history = History(ClusterIdentity(1, "token", tuple(names)), 1)
    report = MemberReport(None, peers, frozenset(), None, False, "1", None, failure_count=1)
    for indexes in itertools.product(range(4), repeat=len(names)):
        reports = {name: replace(report, entry=peers[name]) for name in names}
        positions = {name: LogPosition(1, i) for name, i in zip(names, indexes, strict=True) if i}
        for name, position in positions.items():
            fields = {"history": history, "copy": LogCopy(history, position)}
            reports[name] = replace(reports[name], **fields, is_verified=True, lacks_space=True)
        kept = [positions[x] for x in positions if not recovery.is_copy_redundant(x, reports)]
        assert sorted(kept) == sorted(positions.values())[-(len(names) // 2 + 1) :]
        if source_name := recovery.select_source(reports):
            name = recovery.select_executor(source_name, reports)
            assert name in (source_name, *(reports.keys() - positions)) or (
                recovery.is_copy_redundant(name, reports)
            )
