import msgspec
import pytest

from gammamesh.importers.config_file import MAX_SIZE_BYTES, read_config
from gammamesh.model.config import Config
from gammamesh.model.errors import InputError


def test_absent_keys_keep_their_defaults(tmp_path):
    path = tmp_path / "config.toml"
    path.write_bytes(b"\xef\xbb\xbf[planner]\r\nhalo_m = 50\r\n")
    config = read_config(path)
    assert config.planner.halo_m == 50
    assert config.radio == read_config(None).radio == Config().radio


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        ("[planner]\n# halo_m = 1\nhalo_m = -1\n", "line 3: planner.halo_m: .*>= 0"),
        ("[radio]\n\n[planner]\nhalo = 1\n", r"line 4: planner.halo: .*\[planner\] halo_m\?"),
        ("\ntarget_strength_cps = 2\n", r"line 2: .*did you mean \[detection\] target_strength"),
        ("[planner]\nreplica_count = 2\n", "line 2: planner.replica_count"),
        ("[planner]\nradio_range_m = nan\n", "line 2: planner.radio_range_m"),
        ("[planner]\nhalo_m = 1,5\n", "invalid TOML.*line 2"),
        ("#" * (MAX_SIZE_BYTES + 1), "larger than"),
        ("\n" + "a." * 100_000 + "a = 1", "line 2: more than 100 dots"),
        ("[" + '"a" . ' * 100_000 + "a]", "line 1: more than 100 dots"),
        ("x = {" + "a." * 100_000 + "a = 1}", "line 1: more than 100 dots"),
        ("a-" * 400_000 + " = 1", "line 1: .{60}: unknown key"),
        ("x = " + "[" * 100_000, "invalid TOML"),
        ("[detection]\nreference_distance_m = 1e-300", "line 2: .*reference_distance_m: .*>= 0.01"),
        ("[detection]\nreference_distance_m = 5000", "20 times attenuation_length_m 200"),
    ],
    ids=lambda value: value[:30],
)
def test_invalid_file_names_the_line_and_key(tmp_path, content, expected_message):
    path = tmp_path / "config.toml"
    path.write_text(content)
    with pytest.raises(InputError, match=f"config.toml.*{expected_message}"):
        read_config(path)


@pytest.mark.parametrize("value", ["1e300", "inf", "nan", "1e-300"])
def test_no_positive_quantity_takes_an_extreme_value(tmp_path, value):
    path = tmp_path / "config.toml"
    keys = [
        (table.name, field.name)
        for table in msgspec.inspect.type_info(Config).fields
        for field in table.type.fields
        if isinstance(field.type, msgspec.inspect.FloatType)
        and (field.type.ge is None or field.type.ge > 0)
    ]
    assert ("planner", "radio_range_m") in keys
    for table, key in keys:
        path.write_text(f"[{table}]\n{key} = {value}")
        with pytest.raises(InputError, match=f"line 2: {table}.{key}: Expected"):
            read_config(path)


def test_text_in_another_encoding_is_refused_but_a_comment_is_not(tmp_path):
    path = tmp_path / "config.toml"
    path.write_text('[desk]\n# Café\nsite_name = "Quay"\n', "cp1252")
    assert read_config(path).desk.site_name == "Quay"
    path.write_text('[desk]\nsite_name = "Café"\n', "cp1252")
    with pytest.raises(InputError, match=r"line 2: desk\.site_name: is not UTF-8"):
        read_config(path)
