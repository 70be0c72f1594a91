"""The decisions of a busy region, as decoded: sources that stand or move, and late readings."""

from random import Random

from msgspec.structs import replace

from gammamesh.model.citations import attach_citations, merge_batches
from gammamesh.model.decision import BatchReference, Citation, Reason, Source, Verdict
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from tests.storage.history import create_decision

SOURCE_COUNT, INTERVAL_S, START_S = 7, 5, 1_800_000_000


def estimate_source(random, index, time_s):
    """Odd sources walk, and cite their last seconds. Even ones stand, and cite a minute."""
    strength_cps, factor = 20 * random.uniform(0.9, 1.1), random.uniform(1.3, 1.6)
    speed_m_s, first_s = 1.2 * (index % 2), time_s - (3 if index % 2 else 60)
    return Source(
        incident=f"0-2.{index}",
        x_m=50 * index + speed_m_s * (time_s - START_S) + random.gauss(0, 2),
        y_m=200 + random.gauss(0, 2),
        radius_m=random.uniform(10, 15),
        strength_cps=strength_cps,
        strength_low_cps=strength_cps / factor,
        strength_high_cps=strength_cps * factor,
        first_s=first_s,
        last_s=time_s,
        statistic=random.uniform(30, 60),
        is_moving=speed_m_s > 0,
        velocity_m_s=(speed_m_s, 0.0),
        prior_duration_s=first_s - START_S + 60,
    )


def cite_readings(random, source, sequence, slot_count, missing_keys):
    first_slot = random.randrange(3)
    batches = merge_batches(
        BatchReference(slot, time_s, time_s)
        for slot in range(first_slot, slot_count - 2 + first_slot)
        for time_s in range(source.first_s, source.last_s + 1)
        if (slot, time_s) not in missing_keys
    )
    return Citation(sequence, random.getrandbits(32), batches, (25.0, 200.0))


def generate_busy_log(count, slot_count=50, seed=0):
    """Return `count` decisions from sequence 2 on. Each estimates about half of the sources."""
    random, decisions, entries, missing_keys = Random(seed), [], {}, set()
    for sequence in range(2, count + 2):
        time_s = START_S + INTERVAL_S * sequence
        missing_keys.add((random.randrange(slot_count), time_s - random.randrange(INTERVAL_S)))
        late_keys = {(random.randrange(slot_count), time_s) for _ in range(2)}
        for index in range(SOURCE_COUNT):
            if index not in entries or random.random() < 0.5:
                source = estimate_source(random, index, time_s)
                lacking = missing_keys | late_keys
                entries[index] = (
                    source,
                    cite_readings(random, source, sequence, slot_count, lacking),
                )
        sources, citations = zip(*entries.values(), strict=True)
        decision = create_decision(
            sequence,
            Verdict.ALARM,
            time_s=time_s,
            sources=sources,
            log_index=6 * sequence,
            reading_total=500 * sequence + random.randrange(50),
        )
        decision = attach_citations(replace(decision, reason=Reason.INCIDENT_UPDATED), citations)
        decisions.append(decode_decision(encode_decision(decision), 0))
    return decisions
