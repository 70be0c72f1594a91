"""A leader scores its entries before they commit, so its engine can hold readings that are lost."""

from gammamesh.evaluation.simulation.measurements import start_cluster
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT


def test_no_checkpoint_keeps_the_readings_of_overwritten_entries():
    """An engine that was rebuilt from such a checkpoint cited readings that the log lacked."""
    cluster = start_cluster(seed=0, loss_fraction=0.0)
    cluster.run_for(SEGMENT_ENTRY_COUNT - 30)
    leader = cluster.find_leader(0)
    followers = [node for node in cluster.nodes[0] if node is not leader]

    def is_entry_copied():
        indexes = (node.replica.raft.last_position.log_index for node in followers)
        return max(indexes) == SEGMENT_ENTRY_COUNT

    assert cluster.run_until(is_entry_copied, 60, interval_s=0.02)
    assert leader.replica.applied_position.log_index < SEGMENT_ENTRY_COUNT
    cut = cluster.cut_links([leader.address], [node.address for node in followers])
    cluster.run_for(15)
    assert leader.replica.raft.last_position.log_index > SEGMENT_ENTRY_COUNT
    cluster.environment.cut_links -= cut
    applied_index = SEGMENT_ENTRY_COUNT + 15
    assert cluster.run_until(lambda: leader.replica.applied_position.log_index > applied_index, 90)
    assert [node.replica.state.engine_index for node in followers] == [SEGMENT_ENTRY_COUNT] * 2
    assert leader.replica.state.engine_index == 0
