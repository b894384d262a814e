from mirelay.protocol import check_cache


def test_only_a_passed_check_with_equal_arguments_is_skipped(monkeypatch):
    monkeypatch.setattr(check_cache, "_passed_digests", check_cache.OrderedDict())
    monkeypatch.setattr(check_cache, "MAX_DIGEST_COUNT", 1)
    calls = []

    @check_cache.cache_success
    def is_longer(first, second):
        calls.append(first)
        return len(first) > len(second)

    with check_cache.record_passed_checks() as digests:
        results = [is_longer(*pair) for pair in [(b"ab", b"c"), (b"a", b"bc")] * 2]
    assert results == [True, False, True, False]
    assert calls == [b"ab", b"a", b"a"]
    assert is_longer(b"evicts", b"")
    check_cache.add_passed_checks(digests)
    assert is_longer(b"ab", b"c")
    assert is_longer(b"evicts", b"")
    assert calls[3:] == [b"evicts", b"evicts"]
