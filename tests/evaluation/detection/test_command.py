import json
from pathlib import Path

import pytest

from gammamesh.cli.evaluate import run_command
from gammamesh.model.errors import InputError

SMALL = {"trials": 12, "seed": 3, "detectors": 100, "calibration_s": 600, "workers": 1}


def test_merged_shards_equal_one_run(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    run_command(["dry"], **SMALL, as_json=True)
    expected = json.loads(capsys.readouterr().out)["report"]
    for index in range(2):
        run_command(["dry"], **SMALL, shard=f"{index}/2", output=tmp_path / str(index))
    run_command(merge=tmp_path, output=tmp_path)
    assert "| Corroborated oracle" in capsys.readouterr().out
    assert json.loads((tmp_path / "dry.json").read_text())["report"] == expected
    assert (tmp_path / "dry.png").read_bytes().startswith(b"\x89PNG")

    path = tmp_path / "1" / "results-1.jsonl"
    path.write_text(path.read_text().replace('"nearest_cps":', '"nearest_cps":1'))
    with pytest.raises(InputError, match=r"results-1\.jsonl, line 1: the checksum"):
        run_command(merge=tmp_path)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ({"names": ["wet"]}, "unknown suite 'wet'"),
        ({"names": ["irss"]}, "needs --data"),
        ({"case": "wet"}, "matches none of: dry"),
        ({"shard": "2/2"}, "is not I/N"),
        ({"shard": "0/2"}, "needs --seed"),
        ({"merge": Path(__file__).parent}, "holds no results"),
    ],
)
def test_bad_options_name_the_cause(arguments: dict, cause: str) -> None:
    with pytest.raises(InputError, match=cause):
        run_command(**arguments)
