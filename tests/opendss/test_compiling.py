import numba

from fairvolt.grid.unbalanced import compiled


def test_with_no_place_for_the_cache_it_still_compiles_and_says_once_how_to_keep_it(monkeypatch, caplog):
    monkeypatch.setattr(numba.core.caching.CacheImpl, "_locator_classes", [])
    compiled._say_how_to_keep.cache_clear()
    assert [compiled.compiled(function)(3) for function in (lambda x: x + 1, lambda x: x * 2)] == [4, 6]
    assert caplog.text.count("NUMBA_CACHE_DIR") == 1
