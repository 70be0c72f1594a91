import pytest

from gammamesh.runtime import disk_marks
from gammamesh.runtime.disk_marks import DiskMarks
from gammamesh.storage.errors import StorageError


@pytest.fixture
def marks(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    marks = DiskMarks("site/node-0")
    marks.write_mark(7, b"mark")
    return marks


def test_a_mark_reaches_only_the_next_process_of_its_node(marks):
    assert DiskMarks("site/node-0").read_mark(7) == b"mark"
    assert DiskMarks("other/node-0").read_mark(7) is None
    assert marks.read_mark(8) is None


def test_a_withdrawn_damaged_or_old_mark_is_none(marks, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(disk_marks, "MAX_MARK_AGE_S", 0)
        assert marks.read_mark(7) is None
    marks.write_mark(7, None)
    assert marks.read_mark(7) is None
    (tmp_path / "7.mark").write_bytes(b"\x93")
    assert marks.read_mark(7) is None


def test_a_mark_that_cannot_be_replaced_is_a_storage_error(marks, tmp_path):
    (tmp_path / "8.mark").mkdir()
    with pytest.raises(StorageError, match=r"8\.mark"):
        marks.write_mark(8, b"mark")
