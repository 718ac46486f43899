"""TCP between simulated processes: ordered within a connection, and unordered across them."""

import asyncio
import random
from collections import Counter, deque
from types import SimpleNamespace

from layerpool.security.interface import PeerIdentity

POOL_ID = "simulated-pool"
LINK_BYTES_PER_S = 2e6
MAX_DELAY_SPIKE_S = 0.8


class Credentials:
    """A certificate is the name of its node."""

    pool_id = POOL_ID
    server_context = client_context = True

    def identify_peer(self, certificate_der):
        role = "coordinator" if certificate_der.startswith("coordinator") else "worker"
        return PeerIdentity(certificate_der, role, certificate_der)


class Pipe:
    """One direction of a connection. A partition holds its segments back, as TCP would."""

    def __init__(self, network, source, destination):
        self.link = (source.name, destination.name)
        self.is_broken = False
        self._network = network
        self._destination = destination
        self._random = network.get_link_random(self.link)
        self._latency_s = network.latency_s * self._random.uniform(0.2, 3)
        self._arrival_s = 0.0
        self._segments = deque()
        self._arrived_count = 0

    def send_segment(self, size_bytes, callback, *arguments):
        network, sample = self._network, self._random.random()
        delay_s = self._latency_s * (1 + sample)
        if sample < network.spike_probability:
            delay_s += MAX_DELAY_SPIKE_S * self._random.random() ** 2
        self._arrival_s = max(self._arrival_s, network.simulator.now_s + delay_s)
        self._arrival_s += size_bytes / LINK_BYTES_PER_S
        self._segments.append((callback, arguments))
        self._destination.call_at(self._arrival_s, self._deliver_segments, 1)

    def resume_delivery(self):
        self._destination.call_later(self._random.uniform(0, 0.3), self._deliver_segments, 0)

    def _deliver_segments(self, new_count):
        self._arrived_count += new_count
        if self._network.blocked_links.get(self.link):
            self._network.blocked_pipes[self] = None
            return
        while self._arrived_count and not self.is_broken:
            self._arrived_count -= 1
            callback, arguments = self._segments.popleft()
            callback(*arguments)


class Transport(asyncio.Transport):
    def __init__(self, process, peer_name, pipe):
        tls = SimpleNamespace(getpeercert=lambda binary_form: peer_name)
        super().__init__({"ssl_object": tls, "sockname": (process.name, 0)})
        self.process = process
        self.pipe = pipe
        self.peer = None
        self._protocol = None
        self._is_closing = False
        process.transports[self] = None

    def start_protocol(self, protocol):
        self._protocol = protocol
        protocol.connection_made(self)

    def is_closing(self):
        return self._is_closing

    def get_write_buffer_size(self):
        return 0

    def set_write_buffer_limits(self, high=None, low=None):
        pass

    def write(self, data):
        if not self._is_closing:
            self.pipe.send_segment(len(data), self.peer.receive_data, bytes(data))

    def writelines(self, list_of_data):
        self.write(b"".join(list_of_data))

    def receive_data(self, data):
        while data and not self._is_closing:
            buffer = self._protocol.get_buffer(len(data))
            part, data = data[: len(buffer)], data[len(buffer) :]
            buffer[: len(part)] = part
            self._protocol.buffer_updated(len(part))

    def close(self):
        self.disconnect(notifies_peer=True)

    abort = close

    def disconnect(self, notifies_peer):
        if not self._is_closing:
            self._is_closing = True
            del self.process.transports[self]
            if self._protocol:
                self.process.call_soon(self._protocol.connection_lost, None)
            if notifies_peer:
                self.pipe.send_segment(0, self.peer.disconnect, False)

    def break_connection(self, peer_delay_s):
        """Lose the data in flight. The peer notices `peer_delay_s` later."""
        self.pipe.is_broken = self.peer.pipe.is_broken = True
        self.disconnect(notifies_peer=False)
        self.peer.process.call_later(peer_delay_s, self.peer.disconnect, False)


class Network:
    def __init__(self, simulator, seed, latency_s):
        self.simulator = simulator
        self.latency_s = latency_s
        self.spike_probability = 0.0
        self.blocked_links = Counter()  # by (source, destination)
        self.blocked_pipes = {}
        self._seed = seed
        self._listeners = {}
        self._link_randoms = {}

    def get_link_random(self, link):
        """One generator per link, so that the order of a broadcast does not change any delay."""
        if link not in self._link_randoms:
            self._link_randoms[link] = random.Random(f"{self._seed} {link}")
        return self._link_randoms[link]

    def block_links(self, links):
        self.blocked_links.update(links)

    def unblock_links(self, links):
        self.blocked_links.subtract(links)
        for pipe in [pipe for pipe in self.blocked_pipes if not self.blocked_links[pipe.link]]:
            del self.blocked_pipes[pipe]
            pipe.resume_delivery()

    def listen(self, process, protocol_factory, port):
        self._listeners[process.name] = (process, protocol_factory)
        socket = SimpleNamespace(getsockname=lambda: (process.name, port))
        return SimpleNamespace(sockets=[socket], close=lambda: None)

    async def connect(self, process, protocol_factory, host):
        server, server_factory = self._listeners.get(host, (None, None))
        if server is None or not server.is_alive:
            await asyncio.sleep(self.latency_s)
            raise ConnectionRefusedError(f"{host} does not listen")
        near = Transport(process, host, Pipe(self, process, server))
        far = Transport(server, process.name, Pipe(self, server, process))
        near.peer, far.peer = far, near
        connected, protocol = process.create_future(), protocol_factory()

        def accept_connection():
            if not far.is_closing():
                far.pipe.send_segment(0, complete_connection)
                far.start_protocol(server_factory())

        def complete_connection():
            if connected.cancelled():
                near.close()
            elif not near.is_closing():
                near.start_protocol(protocol)
                connected.set_result(None)

        near.pipe.send_segment(0, accept_connection)
        try:
            await connected
        except asyncio.CancelledError:
            near.close()
            raise
        return near, protocol
