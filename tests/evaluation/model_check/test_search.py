"""A bounded model check of election and recovery, and proof that it can fail."""

import pytest

from gammamesh.evaluation.model_check.mutants import MUTANTS
from gammamesh.evaluation.model_check.search import Bounds, Search


@pytest.mark.parametrize(
    "bounds",
    [
        Bounds(max_term=3, delayed_count=0, restart_count=0),
        Bounds(max_term=2, delayed_count=0, restart_count=1, rollback_count=1),
        Bounds(max_term=2, delayed_count=0, restart_count=0, proposal_count=1, has_references=True),
        pytest.param(Bounds(2, 0, 0, proposal_count=1, has_fetches=True), marks=pytest.mark.long),
    ],
)
def test_no_interleaving_loses_a_committed_entry(bounds):
    result = Search(bounds).run()
    assert result.violation is None, "\n".join(result.trace)
    assert result.state_count > 1000


@pytest.mark.parametrize(
    "name", ["trusts its disk, as plain Raft does", "acknowledges before it has recovered"]
)
def test_search_finds_the_loss_when_a_rule_is_removed(name):
    mutate, bounds = MUTANTS[name]
    result = Search(bounds, mutate).run()
    assert "without the committed" in result.violation
    assert any("RESTART" in step for step in result.trace)


@pytest.mark.parametrize(
    "name",
    [
        "skips the digest",
        "acknowledges a buffered entry",
        "keeps any entry of an earlier leader",
        "trusts a fetched entry",
    ],
)
def test_search_finds_the_violation_when_a_follower_acknowledges_what_it_lacks(name):
    mutate, bounds = MUTANTS[name]
    assert "committed" in Search(bounds, mutate).run().violation
