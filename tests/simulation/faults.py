"""The fault schedule. Each fault returns the function that undoes it."""

import functools

from layerpool.coordinator.storage.control_state import DRAINED_PREFIX
from layerpool.coordinator.storage.lease import LEASE_TTL_S
from layerpool.leader.settlement import SettlementStep
from layerpool.ledger.layout import get_record_key
from layerpool.protocol.plans import get_owners
from layerpool.simulation.store import STORE_HOST
from tests.simulation.model import FULL_LAYER_BYTES, LAYER_BYTES

DURATIONS_S = (0.05, 0.4, 0.8, 1.5, 3.0, 4.5, 8.0, 12.0)
MIGRATION_PHASES = ("weights", "cache", "plan write", *(step.value for step in SettlementStep))


class FaultInjector:
    def __init__(self, pool, generator):
        self._pool = pool
        self._random = generator
        self._undo_functions = {}
        self._backups = []
        weights = {
            self.fail_worker: 4,
            self.fail_leader: 3,
            self.slow_worker: 2,
            self.drain_worker: 2,
            self.shrink_worker_memory: 1,
            self.shrink_pool_memory: 0.5,
            self.partition_network: 3,
            self.break_connections: 2,
            self.stop_store: 0.5,
            self.restore_store: 0.7,
            self.cut_power: 0.3,
            self.remove_half_of_workers: 4 if pool.settings.pipeline_count > 1 else 0.5,
            self.interrupt_migration: 5,
            self.interrupt_clients: 2,
        }
        if pool.is_scattered:
            del weights[self.shrink_worker_memory], weights[self.shrink_pool_memory]
            weights[self.fail_prompt_owner] = 15
        # Each seed stresses a random subset, which reaches rare combinations sooner.
        self._weights = {k: v * generator.choice([0.05, 1, 1, 3]) for k, v in weights.items()}

    @property
    def has_active_fault(self):
        return bool(self._undo_functions)

    def inject_fault(self):
        self._backups.append(self._pool.store.create_backup())
        [fault] = self._random.choices(list(self._weights), list(self._weights.values()))
        self._start_fault(fault)

    def inject_permanent_fault(self):
        """Remove a machine or a link that the pool can serve without. Healing does not undo it."""
        pool = self._pool
        slot_counts = {m: m.base_memory_bytes // FULL_LAYER_BYTES for m in pool.workers}
        spare_count = sum(slot_counts.values()) - pool.model.manifest.layer_count
        workers = [machine for machine in pool.workers if slot_counts[machine] <= spare_count]
        coordinators = pool.coordinators if len(pool.coordinators) > 1 else []
        if not workers + coordinators:
            return
        machine = self._random.choice(workers + coordinators)
        peers = [other for other in workers if other is not machine]
        pool.counts["permanent_fault"] += 1
        pool.checker.record_fault()
        pool.record_event(f"permanent fault of {machine.name}")
        if machine in workers and peers and self._random.random() < 0.4:
            self._block_links([machine.name], [self._random.choice(peers).name])
        elif machine in workers and self._random.random() < 0.4:
            machine.is_always_paused = True
            machine.apply_limits()
        else:
            machine.is_removed = True
            machine.process.kill(resets_connections=self._random.random() < 0.5)

    def heal_faults(self):
        self._pool.clock.after_step = None
        for undo in list(self._undo_functions):
            self._undo_fault(undo)

    def fail_worker(self):
        return self._fail_machine(self._select_worker())

    def fail_prompt_owner(self):
        """Prefer one that owns no layer of the decode route."""
        workers = [machine for machine in self._pool.workers if machine.node]
        owners = [m for m in workers if m.node.owned_layers and not m.node.decode_layers]
        return self._fail_machine(self._random.choice(owners) if owners else self._select_worker())

    def fail_leader(self):
        leaders = [machine for machine in self._pool.coordinators if machine.leaders]
        return self._fail_machine(self._random.choice(leaders or self._pool.coordinators))

    def slow_worker(self):
        machine = self._select_worker()
        factor = self._random.choice([0.3, 0.3, 0.15])
        if self._random.random() < 0.5:
            machine.set_throttle(factor)
            return lambda: machine.set_throttle(1)
        machine.speed = machine.base_speed * factor
        return lambda: setattr(machine, "speed", machine.base_speed)

    def drain_worker(self, machine=None):
        machine, store = machine or self._select_worker(), self._pool.store
        self._pool.record_event(f"drain {machine.name}")
        if self._random.random() < 0.5:
            store.commit({DRAINED_PREFIX + machine.name: b"1"})
            return lambda: store.commit({}, [DRAINED_PREFIX + machine.name])
        return self._change_limit([machine], "is_paused", True, lambda machine: False)

    def shrink_worker_memory(self, machines=None):
        memory_bytes = int(LAYER_BYTES * self._random.uniform(0.5, 3))
        machines = machines or [self._select_worker()]
        return self._change_limit(
            machines, "memory_bytes", memory_bytes, lambda machine: machine.base_memory_bytes
        )

    def shrink_pool_memory(self):
        return self.shrink_worker_memory(self._pool.workers)

    def partition_network(self):
        names = [*self._pool.machines, STORE_HOST]
        self._random.shuffle(names)
        index = self._random.choice([1, 1, len(names) // 2])
        others = names[index : index + self._random.choice([1, 2, len(names)])]
        return self._block_links(names[:index], others)

    def break_connections(self):
        process = self._random.choice(list(self._pool.machines.values())).process
        self._pool.record_event(f"break connections of {process.name}")
        transports = sorted(process.sockets, key=lambda transport: transport.pipe.pair)
        for transport in transports:
            if self._random.random() < 0.5:
                transport.break_connection(self._random.choice([0.001, 0.3, 3.0]))

    def stop_store(self):
        store = self._pool.store
        store.outage_count += 1
        return lambda: setattr(store, "outage_count", store.outage_count - 1)

    def restore_store(self):
        """A restoration takes longer than a lease. Coordinators may keep running through it."""
        pool, backup = self._pool, self._random.choice([({}, 0), *self._backups])
        start_store = self.stop_store()
        restarts = [self._kill_machine(m) for m in pool.coordinators if self._random.random() < 0.7]

        def finish_restoration():
            pool.record_event(f"restore revision {backup[1]}")
            entries = {k: v for k, v in backup[0].items() if not k.startswith(DRAINED_PREFIX)}
            pool.store.restore_backup((entries, backup[1]))
            pool.record_restoration()
            for client in pool.clients:
                client.may_be_unknown |= get_record_key(client.request_id, 0) not in entries
            start_store()
            for restart in restarts:
                restart()

        pool.world.driver.call_later(LEASE_TTL_S + 0.1, finish_restoration)

    def cut_power(self):
        return _combine_functions([self._kill_machine(m) for m in self._pool.machines.values()])

    def remove_half_of_workers(self):
        machines = self._random.sample(self._pool.workers, len(self._pool.workers) // 2)
        remove = self._random.choice([self._kill_machine, self._fail_machine, self.drain_worker])
        return _combine_functions([remove(machine) for machine in machines])

    def interrupt_migration(self):
        """Drain an owner, and fail the source, the destination or the leader in one phase."""
        pool, source = self._pool, self._select_worker()
        phase = self._random.choice(MIGRATION_PHASES)
        role = self._random.choice(["source", "destination", "leader"])
        leaders = [(m, x.controller) for m in pool.coordinators for x in m.leaders]
        leaders = [pair for pair in leaders if source.name in pair[1].members.connected]

        def check_phase():
            coordinator, controller = leaders[0]
            if destination := self._find_destination(controller, source, phase):
                pool.clock.after_step = None
                pool.counts[f"{role} failure in {phase}"] += 1
                victim = {"source": source, "destination": destination, "leader": coordinator}[role]
                self._start_fault(self._fail_machine, victim)

        if leaders:
            pool.clock.after_step = check_phase
        return self.drain_worker(source)

    def interrupt_clients(self):
        for client in self._pool.clients:
            if (sample := self._random.random()) < 0.2:
                client.cancel_request()
            elif sample < 0.8:
                client.disconnect()

    def _find_destination(self, controller, source, phase):
        """Return a node that receives layers, if a migration is in `phase`."""
        epochs, machines = controller.epochs, self._pool.machines
        if phase in ("weights", "cache"):
            for name in controller.members.connected:
                node = machines[name].node
                if node and phase == "weights" and machines[name].runtime.loader.downloads:
                    return machines[name]
                if node and phase == "cache" and node.cache.indexes:
                    caches = node.cache.layers
                    if any(
                        not caches[key].lengths.any() for key in caches.keys() - node.owned_layers
                    ):
                        return machines[name]
            return None
        plans = epochs.live_plans
        if phase == "plan write":
            plans = (*plans[-1:], epochs.pending_plan) if epochs.pending_plan else ()
        elif not epochs.settlement or epochs.settlement.step.value != phase:
            plans = ()
        if len(plans) < 2:
            return None
        moves = get_owners(plans[-1].stages).items() - get_owners(plans[-2].stages).items()
        return machines[min(moves)[1]] if moves else None

    def _start_fault(self, fault, *arguments):
        duration_s = self._random.choice(DURATIONS_S) * self._random.uniform(0.8, 1.2)
        self._pool.record_event(f"{fault.__name__} for {duration_s:.2f} s")
        self._pool.checker.record_fault()
        self._pool.counts[fault.__name__.strip("_")] += 1
        if undo := fault(*arguments):
            undo = functools.partial(undo)
            self._undo_functions[undo] = fault.__name__
            self._pool.world.driver.call_later(duration_s, self._undo_fault, undo)

    def _undo_fault(self, undo):
        if name := self._undo_functions.pop(undo, None):
            self._pool.record_event(f"undo {name}")
            undo()

    def _select_worker(self):
        owners = [m for m in self._pool.workers if m.node and m.node.owned_layers]
        return self._random.choice(owners * 2 + self._pool.workers)

    def _fail_machine(self, machine):
        if (sample := self._random.random()) < 0.4:
            return self._kill_machine(machine)
        if sample < 0.8:
            self._pool.record_event(f"freeze {machine.name}")
            machine.process.set_frozen(True)
            return functools.partial(machine.process.set_frozen, False)
        others = [name for name in [*self._pool.machines, STORE_HOST] if name != machine.name]
        return self._block_links([machine.name], others)

    def _kill_machine(self, machine):
        is_power_loss = self._random.random() < 0.3
        self._pool.record_event(f"{'power loss of' if is_power_loss else 'kill'} {machine.name}")
        machine.process.kill(resets_connections=not is_power_loss)
        if machine in self._pool.workers and (sample := self._random.random()) < 0.4:
            for content in list(machine.disk.files.values())[::2]:
                content.data = bytearray(content.size_bytes)
            if sample < 0.2:
                machine.disk.files.clear()
        return machine.start_process

    def _block_links(self, names, other_names):
        outgoing = [(name, other) for name in names for other in other_names]
        incoming = [(other, name) for name, other in outgoing]
        links = self._random.choice([outgoing, incoming, outgoing + incoming])
        self._pool.record_event(f"block {' '.join(f'{a}>{b}' for a, b in links)}")
        self._pool.network.block_pairs(links)
        return lambda: self._pool.network.unblock_pairs(links)

    def _change_limit(self, machines, name, value, get_normal_value):
        def set_values(get_value):
            for machine in machines:
                self._pool.record_event(f"{machine.name} has {name} = {get_value(machine)}")
                setattr(machine, name, get_value(machine))
                machine.apply_limits()

        set_values(lambda machine: value)
        return lambda: set_values(get_normal_value)


def _combine_functions(functions):
    return lambda: [function() for function in functions]
