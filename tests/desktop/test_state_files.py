from layerpool.desktop.state_files import read_state, write_state_in_background


def test_background_write_does_not_recreate_a_removed_directory(tmp_path, caplog):
    path = tmp_path / "data" / "state.json"
    path.parent.mkdir()
    write_state_in_background(path, [1]).result()
    assert read_state(path, list) == [1]
    path.parent.rename(tmp_path / "removed")
    write_state_in_background(path, [2]).result()
    assert not path.parent.exists()
    assert "No such file or directory" in caplog.text
