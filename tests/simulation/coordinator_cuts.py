"""A scripted pool with several coordinators, whose connections can be cut by their direction."""

import asyncio
import contextlib

from layerpool.simulation.store import STORE_HOST
from tests.simulation.machines import CoordinatorMachine
from tests.simulation.test_planned_moves import ScriptedPool

SETTLE_TIME_S = 15


class ReplicatedPool(ScriptedPool):
    def __init__(self, slot_counts, coordinator_count, **settings):
        super().__init__([], min_worker_count=len(slot_counts), **settings)
        for index in range(1, coordinator_count):
            self.coordinators.append(machine := CoordinatorMachine(self, f"coordinator-{index}"))
            self.machines[machine.name] = machine
        for slot_count in slot_counts:
            self.add_worker(slot_count)
        self._cuts = set()
        self._transports = []
        self._connect, self.network.connect = self.network.connect, self._connect_unless_cut

    async def _connect_unless_cut(self, process, protocol_factory, host):
        if (process.name, host) not in self._cuts:
            transport, protocol = await self._connect(process, protocol_factory, host)
            self._transports.append(transport)
            if (process.name, host) not in self._cuts:
                return transport, protocol
            transport.close()
        await asyncio.Future()

    def cut_connections(self, pairs):
        """Drop the packets of connections from each pair's first host to its second one."""
        self._cuts.update(pairs)
        self.network.block_pairs(pair for pair in pairs if pair[1] == STORE_HOST)
        for transport in self._transports:
            if transport.pipe.pair in self._cuts:
                transport.pipe.is_broken = transport.peer.pipe.is_broken = True

    def restore_connections(self):
        self.network.unblock_pairs([pair for pair in self._cuts if pair[1] == STORE_HOST])
        self._cuts.clear()

    def start_stream_on(self, machine, max_tokens):
        """Return a client whose first connection goes to `machine`."""
        coordinators, self.coordinators = self.coordinators, [machine]
        client = self.start_stream(4, max_tokens)
        self.coordinators = coordinators
        return client

    def find_ledger_host(self):
        return next(machine for machine in self.coordinators if machine.ledger)

    def arrange_roles(self, role):
        """Return a coordinator that is only the "ledger", only a "leader", or "both"."""
        host = self.find_ledger_host()
        others = [machine for machine in self.coordinators if machine is not host]
        if (role == "both") != bool(host.leaders):
            servers = others if role == "both" else [host]
            self.cut_connections([(x.name, y.name) for x in self.workers for y in servers])
            self.run_for(SETTLE_TIME_S)
            self.restore_connections()
        self.run_for(SETTLE_TIME_S)
        assert host.ledger and (role == "both") == bool(host.leaders)
        return next(machine for machine in others if machine.leaders) if role == "leader" else host

    def _advance_clock(self):
        self.checker.record_fault()  # a cut justifies refusals
        super()._advance_clock()


@contextlib.contextmanager
def start_replicated_pool(slot_counts, coordinator_count=3, **settings):
    pool = ReplicatedPool(slot_counts, coordinator_count, **settings)
    with contextlib.ExitStack() as stack:
        stack.enter_context(pool.world.activate(pool.record_event))
        stack.enter_context(pool.checker.observe_production_code())
        stack.callback(pool._stop_pool)
        for machine in pool.machines.values():
            machine.start_process()
        pool.run_for(10)
        pool.wait_until(lambda: all(x.service.is_ready() for x in pool.coordinators), 30)
        yield pool
