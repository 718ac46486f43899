"""A history contains a generation only if its store has every write from before it."""

import itertools
import random

from layerpool.coordinator.storage.store_history import (
    MAX_TIMELINE_COUNT,
    StoreHistory,
    sign_generation,
    verify_generation,
)


def test_copy_contains_exactly_the_generations_of_its_ancestors():
    """Random copies of one store start and write, as after any sequence of disk images."""
    generator = random.Random(0)
    copies, running = [(StoreHistory(), frozenset())], []
    for index in range(600):
        if running and generator.random() < 0.6:
            timeline_id, history, ancestors = running.pop(generator.randrange(len(running)))
        else:
            timeline_id, (history, ancestors) = str(index), generator.choice(copies)
        history = history.raise_generation(timeline_id)
        ancestors |= {history.generation}
        running.append((timeline_id, history, ancestors))
        copies.append((history, ancestors))
    generations = {history.generation for history, _ in copies[1:]}
    for history, ancestors in copies:
        assert set(filter(history.has_generation, generations)) == ancestors


def test_history_accepts_no_generation_with_a_change_that_it_lacks():
    """Some generations are only starts. Of two copies, at most one accepts the other."""
    generator, copies = random.Random(0), [(StoreHistory(), frozenset())]
    for index in range(300):
        history, changes = generator.choice(copies[-20:])
        has_changes = generator.random() < 0.4
        changes |= {index} if has_changes else set()
        copies.append((history.raise_generation(str(index), has_changes), changes))
    for (history, changes), (other, other_changes) in itertools.permutations(copies, 2):
        is_ancestor = other.timelines.keys() <= history.timelines.keys()
        assert history.has_generation(other.generation) == (is_ancestor or other_changes < changes)


def test_image_never_overtakes_the_store_that_continued():
    image = StoreHistory().raise_generation("first")
    witnessed = image.raise_generation("second").generation
    for index in range(MAX_TIMELINE_COUNT + 10):
        image = image.raise_generation(str(index))
    assert len(image.timelines) == MAX_TIMELINE_COUNT
    assert not image.has_generation(witnessed)


def test_later_restore_of_one_backup_replaces_the_earlier_one():
    backup = StoreHistory().raise_generation("original")
    first, second = backup.start_era(100), backup.start_era(101).raise_generation("second")
    for index in range(10):
        first = first.raise_generation(str(index))
    assert second.has_generation(first.generation) and second.has_generation(backup.generation)
    assert not first.has_generation(second.generation)
    assert not backup.has_generation(first.generation)


def test_era_follows_each_known_era_whatever_the_clock():
    ahead = StoreHistory().start_era(2e9).raise_generation("ahead")
    assert ahead.start_era(1e9).has_generation(ahead.generation)
    outdated = StoreHistory(missing_generation=ahead.generation).start_era(1e9)
    assert outdated.has_generation(ahead.generation) and outdated.missing_generation is None


def test_forged_or_foreign_generation_is_ignored():
    generation = StoreHistory().raise_generation("first").generation
    signed = sign_generation(generation, b"key")
    assert verify_generation(signed, b"key") == generation
    assert verify_generation(signed, b"another pool") is None
    assert verify_generation(signed.replace(b"[0,", b"[9,"), b"key") is None
    assert verify_generation(b"", b"key") is None
