from tests.smoke.processes import run_python


def test_aged_network(tmp_path):
    output = run_python("-m", "benchmarks.aged_network", tmp_path / "aged", 170, "--kept-count=32")
    assert "Wrote 170 versions" in output
    assert len(list(tmp_path.glob("aged/archive/v1/blobs/*"))) == 127
