"""When leadership moves, on the deterministic simulator and on real processes."""

import asyncio
import copy
import itertools

import pytest
from msgspec.structs import replace

from mirelay.consensus.messages import TransferRequest
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.replica.handover import CONFIRMATION_MS, MIN_TERM_MS
from mirelay.replica.rules_support import RulesSupport
from tests.deterministic.client import Client
from tests.deterministic.contributor import Contributor
from tests.deterministic.network_definition import OPERATOR_KEY, PARAMETERS
from tests.deterministic.simulator import skip_signature_checks
from tests.deterministic.validator import Validator
from tests.deterministic.world import World

# With the simulator's coarse heartbeats, a sudden delay of 400 ms can also end the quorum.
SLOW_SETTINGS = [("send_delay_ms", 300), ("write_delay_ms", 800)]


@pytest.fixture(autouse=True)
def without_signature_checks():
    with skip_signature_checks():
        yield


class Network(World):
    def __init__(self, replica_count=3, parameters=PARAMETERS):
        super().__init__(replica_count, parameters=parameters)
        for machine in self.machines:
            self.start_machine(machine)
        self.first_leader = self.run_until(self.find_leader)
        self.followers = [item for item in self.machines if item is not self.first_leader]
        self.run_for(3000)
        self._first_term = self.first_leader.process.node.term

    def count_elections(self):
        return self.run_until(self.find_leader).process.node.term - self._first_term

    def wait_for_successor(self, leader, timeout_ms):
        self.run_until(lambda: self.find_leader() not in (None, leader), timeout_ms)
        return self.find_leader()

    def start_pipeline(self):
        Validator(self, 0)
        contributors = [Contributor(self, f"honest-{index}") for index in range(3)]
        self.checker.settlement.honest_ids = {item.key for item in contributors}
        Client(self, OPERATOR_KEY).send_request(commands.FundPool(100_000))
        self.run_until(lambda: self.checker.lineage.head_version >= 1)


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize(("name", "delay_ms"), SLOW_SETTINGS)
def test_slow_leader_hands_over_once(replica_count, name, delay_ms):
    network = Network(replica_count)
    network.start_pipeline()
    setattr(network.first_leader, name, delay_ms)
    network.wait_for_successor(network.first_leader, 7000)
    network.run_for(MIN_TERM_MS + 1000)
    assert network.coverage["handover.slow"] == network.count_elections() == 1


@pytest.mark.parametrize(
    ("name", "delay_ms"), [("send_delay_ms", 0), ("send_delay_ms", 150), ("write_delay_ms", 1500)]
)
def test_leader_stays_if_all_replicas_are_equally_slow(name, delay_ms):
    network = Network()
    network.start_pipeline()
    for machine in network.machines:
        setattr(machine, name, delay_ms)
    network.run_for(20_000)
    assert network.count_elections() == 0


def test_leader_stays_through_short_delays_and_without_any_validator():
    network = Network()
    for delay_ms in 5 * [400, 0]:
        network.first_leader.send_delay_ms = delay_ms
        network.run_for(CONFIRMATION_MS - 1000)
    assert network.count_elections() == 0


def start_fast_chain():
    parameters = replace(PARAMETERS, pipeline_depth=3)
    network = Network(parameters=parameters)
    network.start_pipeline()
    network.run_until(lambda: network.checker.lineage.head_version >= 10)
    return network


@pytest.mark.parametrize(("cpu_share", "expected_count"), [(0.1, 1), (0.9, 0)])
def test_fast_chain_replaces_a_distant_leader_unless_load_explains_it(cpu_share, expected_count):
    network = start_fast_chain()
    network.first_leader.process.core.health.cpu_share = cpu_share
    network.first_leader.send_delay_ms = 100
    network.run_for(MIN_TERM_MS + 2 * CONFIRMATION_MS)
    assert network.count_elections() == expected_count


@pytest.mark.parametrize(("delay_count", "expected_count"), [(1, 0), (7, 1)])
def test_fast_chain_replaces_a_leader_with_frequent_short_delays(delay_count, expected_count):
    network = start_fast_chain()
    for delay_ms in delay_count * [240, 0]:
        network.first_leader.send_delay_ms = delay_ms
        network.run_for(1000)
    network.run_for(CONFIRMATION_MS)
    assert network.count_elections() == expected_count


def test_leadership_moves_to_the_only_replica_that_the_validator_reaches():
    network = Network(5)
    validator = Validator(network, 0)
    validator.unreachable_machines = {network.first_leader, *network.followers[:-1]}
    assert network.wait_for_successor(network.first_leader, 8000) is network.followers[-1]
    validator.unreachable_machines.clear()
    network.run_for(2 * MIN_TERM_MS)
    assert network.count_elections() == 1


def test_minimum_terms_grow_if_leading_makes_every_replica_slow():
    network = Network()
    leader, times_ms = network.first_leader, []
    for _ in range(3):
        leader.send_delay_ms = 400
        successor = network.wait_for_successor(leader, 60_000)
        leader.send_delay_ms, leader = 0, successor
        times_ms.append(network.now_ms)
    term_durations_ms = [end - start for start, end in itertools.pairwise(times_ms)]
    assert [term_ms // MIN_TERM_MS for term_ms in term_durations_ms] == [1, 4]


@pytest.mark.parametrize("lagging_index", [0, 1])
def test_follower_that_lacks_entries_is_no_successor(lagging_index):
    network = Network()
    network.followers.pop(lagging_index).is_disk_full = True
    network.followers[0].send_delay_ms = 50
    network.start_pipeline()
    network.run_for(2000)
    network.first_leader.process.prepare_stop()
    assert network.wait_for_successor(network.first_leader, 600) is network.followers[0]


def test_leader_resumes_and_selects_another_successor_if_the_first_does_not_take_over():
    network = Network()
    send_message, successor_ids = network.send_message, []

    def drop_requests_to_first_successor(process, message):
        if isinstance(message, TransferRequest):
            successor_ids.append(message.target)
            if message.target == successor_ids[0]:
                return
        send_message(process, message)

    network.send_message = drop_requests_to_first_successor
    network.first_leader.send_delay_ms = 400
    successor = network.wait_for_successor(network.first_leader, 12_000)
    assert successor.identity.index == successor_ids[-1] != successor_ids[0]


def test_slow_leader_assigns_turns():
    network = Network()
    network.start_pipeline()
    core = network.first_leader.process.core
    core._handover_policy._min_term_ms = 10**9
    network.first_leader.write_delay_ms = 800
    network.run_for(2500)
    turn_count = len(turns := core.get_ledger().state.turns)
    network.run_until(lambda: len(turns) >= turn_count + 3)
    assert network.count_elections() == 0


def test_pipeline_keeps_every_member_across_handovers():
    duration_ms = 2 * PARAMETERS.interval_ms
    parameters = replace(PARAMETERS, pipeline_depth=2, turn_duration_ms=duration_ms)
    network = Network(parameters=parameters)
    network.start_pipeline()
    leader, turn_ids = network.first_leader, set()
    for handover_count in range(16):
        if handover_count >= 8 and len(turn_ids) >= 4:  # A short turn ends between two handovers.
            break
        turn_ids |= {turn.turn_id for turn in leader.process.core.get_ledger().state.pending_turns}
        leader.process.prepare_stop()
        leader = network.wait_for_successor(leader, 200)
        network.run_for(730)
    network.run_for(2 * duration_ms)
    turns = leader.process.core.get_ledger().state.turns
    assert len(turn_ids) >= 4
    assert [turn_id for turn_id in turn_ids if turns[turn_id].version is None] == []


@pytest.mark.slow
async def test_sigterm_ends_the_leader_only_after_its_successor_is_elected(start_network):
    network = await start_network(3)
    cluster = network.cluster
    leader_id = await cluster.wait_until_serving()
    process = cluster.processes.pop((Role.REPLICA, leader_id))
    process.terminate()
    await asyncio.to_thread(process.wait)

    follower_ids = {0, 1, 2} - {leader_id}
    statuses = [await network.client.get_replica_status(item) for item in follower_ids]
    [successor_id] = [item.replica_id for item in statuses if item.leader_id == item.replica_id]
    log = cluster.get_log_path(Role.REPLICA, leader_id).read_text()
    assert f"Handing leadership over to replica {successor_id}, because this replica is stop" in log


def elect_unready_leader(network, cause):
    """Return a restarted replica that leads, and cannot serve because of `cause`."""
    machine = network.followers[0]
    network.stop_machine(machine, is_reboot=cause == "checkpoint")
    network.start_machine(machine)
    process, others = machine.process, [item for item in network.machines if item is not machine]
    if cause == "checkpoint":
        process.node.is_activation_deferred = True
    else:
        process.core._apply_committed_entries = list
    network.run_for(3000)
    for item in others:
        item.process.node.is_campaign_disabled = True
    network.first_leader.process.node.relinquish_leadership()
    network.run_until(lambda: process.node.is_leader)
    for item in others:
        item.process.node.is_campaign_disabled = False
    assert (process.node.is_active, process.core.is_serving) == (cause == "replay", False)
    return machine


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("cause", ["checkpoint", "replay"])
def test_leader_that_cannot_serve_hands_over(replica_count, cause):
    network = Network(replica_count)
    machine = elect_unready_leader(network, cause)
    assert network.run_until(network.find_leader, 3000) is not machine


def test_leader_that_cannot_serve_skips_a_follower_that_cannot_campaign():
    network = Network()
    for disabled, expected in itertools.permutations([network.first_leader, network.followers[1]]):
        network.first_leader = network.run_until(network.find_leader)
        elect_unready_leader(network, "replay")
        disabled.process.node.is_campaign_disabled = True
        assert network.run_until(network.find_leader, 6000) is expected


def test_leader_that_cannot_serve_stays_if_no_follower_serves():
    network = Network()
    node = elect_unready_leader(network, "replay").process.node
    network.followers[0].process.core.health.list_reports = lambda _: []
    term = node.term
    network.run_for(10_000)
    assert node.is_leader
    assert node.term == term


@pytest.mark.parametrize(("upgraded_count", "expected_count"), [(2, 1), (3, 0)])
def test_upgraded_leader_yields_until_a_majority_can_follow(upgraded_count, expected_count):
    network = Network(5)
    leader = network.first_leader.process
    earlier_ids = leader.node.peer_ids[upgraded_count - 1 :]
    state = copy.copy(leader.core.get_ledger().state)
    state.rules_version = 3
    support = RulesSupport(state, 0, lambda: 0)
    for index in range(5):
        support.record_version(Role.REPLICA, index, 3 if index in earlier_ids else 6)
    leader.core.proposer.rules_support.list_earlier_release_ids = support.list_earlier_release_ids
    network.run_for(2 * CONFIRMATION_MS)
    assert network.count_elections() == expected_count
    assert (network.machines.index(network.find_leader()) in earlier_ids) == bool(expected_count)
