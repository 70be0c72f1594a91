import pytest

from gammamesh.model.config import Config
from gammamesh.model.errors import InputError
from gammamesh.planning.files.config_file import MAX_SIZE_BYTES, read_config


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
    ],
    ids=range(7),
)
def test_invalid_file_names_the_line_and_key(tmp_path, content, expected_message):
    path = tmp_path / "config.toml"
    path.write_text(content)
    with pytest.raises(InputError, match=f"config.toml.*{expected_message}"):
        read_config(path)
