from gammamesh.runtime.turns import WINDOW_S, TurnMeter


def test_the_longest_turn_is_reported_for_one_to_two_windows():
    meter = TurnMeter()
    meter.record_turn(0.0801, WINDOW_S - 1)
    meter.record_turn(0.002, 2 * WINDOW_S - 1)
    assert meter.get_longest_turn_ms() == 81
    meter.record_turn(0.001, 2 * WINDOW_S)
    assert meter.get_longest_turn_ms() == 2


def test_a_quantile_counts_every_turn():
    meter = TurnMeter()
    for duration_s in [0.0005] * 997 + [0.0195, 0.0395, 0.0995]:
        meter.record_turn(duration_s, 0)
    assert [meter.compute_quantile_ms(fraction) for fraction in (0.5, 0.9985, 1)] == [1, 40, 100]
