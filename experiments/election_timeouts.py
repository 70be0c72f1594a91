"""Compare election timeout policies: needless elections against the time to replace a leader.

Runs the cluster simulation on a small region (the Raft traffic has the same timing as in a full
one). Each trial runs ten minutes without faults and then pauses ten leaders in turn.

    python experiments/election_timeouts.py TRIAL_COUNT WORKER_COUNT
"""

import math
import sys
from functools import partial
from multiprocessing import Pool
from random import Random
from unittest import mock

from gammamesh.consensus import limits, node
from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.peers import PeerContacts
from gammamesh.evaluation.simulation import measurements as measure
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.scenarios import summarize_trials
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig

STEADY_S = 600
FAILOVER_COUNT = 10


def patch_limits(**values):
    return mock.patch.multiple(limits, **values)


def draw_rank_delay_s(raft):
    """The usual Raft timeout: uniform between one and two base timeouts, drawn for each term."""
    return Random(f"{raft.rank} {raft.term} {raft.log.last}").uniform(0, limits.ELECTION_TIMEOUT_S)


FIXED = partial(patch_limits, MAX_LOSS_MARGIN_S=0.0)
POLICIES = {
    "adaptive (default)": [],
    "adaptive, up to 2 s": [partial(patch_limits, MAX_LOSS_MARGIN_S=2.0)],
    "fixed 3 s": [FIXED],
    "fixed 3 s, retries at 1.4 s": [
        partial(FIXED, RETRY_INTERVAL_S=1.4, SLOW_RETRY_INTERVAL_S=1.4)
    ],
    "fixed 5 s": [partial(FIXED, ELECTION_TIMEOUT_S=5.0, LEADER_LEASE_S=4.5)],
    "fixed 3 s, no pings": [partial(FIXED, SILENCE_S=math.inf)],
    "fixed 3 s, reliable votes": [FIXED, partial(mock.patch.object, node, "ElectionMessage", ())],
    "fixed 3 s, no link contact": [
        FIXED,
        partial(mock.patch.object, PeerContacts, "record_frames", lambda *_: None),
    ],
    "randomized 3 to 6 s": [
        FIXED,
        partial(mock.patch.object, RaftNode, "_get_rank_delay_s", draw_rank_delay_s),
    ],
}


def measure_failover_s(cluster):
    leader = measure.wait_for_leader(cluster)
    term, fault_s = leader.replica.raft.term, cluster.time_s
    leader.pause()
    cluster.run_until(lambda: measure.get_committed_term(cluster) > term, 60)
    cluster.run_for(5)
    leader.resume()
    cluster.run_for(30 + cluster.environment.random.random())
    return measure.find_commit_delay_s(cluster, 0, fault_s, term)


def run_trial(policy, loss_fraction, seed):
    for create_patch in POLICIES[policy]:
        create_patch().start()
    cluster = Cluster(
        SiteSpec(3, 3, node_link_count=3), seed, RadioConfig(loss_fraction=loss_fraction)
    )
    cluster.run_for(30)
    entries = cluster.checker.regions[0].entries
    first_index = len(entries)
    cluster.run_for(STEADY_S + Random(seed).random())
    election_count = len({entry.term for entry in entries[first_index - 1 :]}) - 1
    resume_times_s = [measure_failover_s(cluster) for _ in range(FAILOVER_COUNT)]
    mock.patch.stopall()
    return {
        "elections": [election_count * 3600 / STEADY_S],
        "resume": resume_times_s,
    }


def main(trial_count, worker_count):
    print("policy, loss, elections per hour, commits resume p50 / p95 / p99 (s)")
    with Pool(worker_count) as pool:
        for policy in POLICIES:
            for loss_fraction in (0.02, 0.1):
                trials = pool.map(partial(run_trial, policy, loss_fraction), range(trial_count))
                summary = summarize_trials(trials)
                times = " / ".join(f"{summary['resume'][q]:.1f}" for q in ("p50", "p95", "p99"))
                rate = summary["elections"]["mean"]
                print(f"{policy:28} {loss_fraction:4.0%} {rate:6.2f}   {times}", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]))
