"""The checks of a kernel's arguments, its threads, and the cache of its machine code."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import gridquorum
from gridquorum import kernels
from gridquorum.kernels import calls, loading
from gridquorum.market.exchange import update, zones
from gridquorum.protocol.bulk_verification import NO_LANES, verify_item_list
from gridquorum.protocol.units import VECTOR_SHAPE

NAMES = ["first-1.o", "second-2.o"]


def create_arguments(**changes):
    rows, sums = np.ones((3, *VECTOR_SHAPE), np.int64), np.zeros((2, *VECTOR_SHAPE), np.int64)
    arguments = {
        "start": 0,
        "stop": 3,
        "zones": np.array([[0, 0], [1, 1], [1, 1]]),
        "is_selected": np.ones(3, bool),
    }
    return arguments | {"rows": rows, "is_absolute": 0, "sums": sums} | changes


def test_strided_input_of_a_narrower_type_is_converted():
    arguments = create_arguments(rows=np.ones((6, *VECTOR_SHAPE), np.int32)[::2])
    zones._sum_rows(*arguments.values())
    assert arguments["sums"][:, 1, 95].tolist() == [1, 2]


@pytest.mark.parametrize(
    "changes",
    [
        {"stop": 4},
        {"start": -1},
        {"zones": np.array([[0, 0], [1, 1], [1, 2]])},
        {"zones": np.array([[0, 0], [-1, 1], [1, 1]])},
        {"is_selected": np.ones(2, bool)},
        {"rows": np.ones((3, 2, 95), np.int64)},
        {"rows": np.ones((3, *VECTOR_SHAPE))},
        {"sums": np.zeros((2, *VECTOR_SHAPE), np.int32)},
        {"sums": np.zeros((4, *VECTOR_SHAPE), np.int64)[::2]},
        {"sums": np.frombuffer(bytes(3072), np.int64).reshape(2, *VECTOR_SHAPE)},
        {"surplus": 1},
        {"start": 3, "stop": 2},
        {"is_selected": np.ones((3, 1), bool)},
        {"is_selected": np.array(True)},
        {"sums": np.frombuffer(bytearray(3073), np.int64, offset=1).reshape(2, *VECTOR_SHAPE)},
    ],
)
@pytest.mark.parametrize("thread_count", [1, 2])
def test_arguments_that_could_be_indexed_out_of_bounds_are_refused(
    changes, thread_count, monkeypatch, request
):
    monkeypatch.setattr(calls, "MIN_ROW_COUNT_PER_THREAD", 1)
    kernels.set_thread_count(thread_count)
    request.addfinalizer(lambda: kernels.set_thread_count(1))
    with pytest.raises((ValueError, TypeError)):
        zones._sum_rows(*(arguments := create_arguments(**changes)).values())
    assert not arguments["sums"].any()


def test_error_names_the_wrong_argument():
    with pytest.raises(ValueError, match=r"`zones` of _sum_rows .* has shape \(3, 2\)"):
        zones._sum_rows(*create_arguments(zones=np.full((3, 2), 2)).values())


def test_equal_type_with_another_address_is_accepted():
    arguments = create_arguments(sums=np.zeros((2, *VECTOR_SHAPE), np.longlong))
    arguments["rows"] = arguments["rows"].astype(">i8")
    zones._sum_rows(*arguments.values())
    assert arguments["sums"][:, 1, 95].tolist() == [1, 2]


def test_call_does_not_wait_for_threads_that_are_busy(monkeypatch):
    monkeypatch.setattr(calls, "MIN_ROW_COUNT_PER_THREAD", 1)
    kernels.set_thread_count(2)
    is_released, arguments = threading.Event(), create_arguments()
    blocker = calls._threads.submit(is_released.wait, 10)
    try:
        zones._sum_rows(*arguments.values())
        assert not blocker.done() and arguments["sums"][:, 0, 0].tolist() == [1, 2]
    finally:
        is_released.set()
        kernels.set_thread_count(1)


@pytest.mark.parametrize("thread_count", [1, 2, 5])
@pytest.mark.parametrize(("start", "stop"), [(0, 0), (0, 2), (7, 8), (3, 161), (1, 2999), (0, 3000)])
def test_threads_run_each_row_of_the_range_once(start, stop, thread_count, monkeypatch, request):
    monkeypatch.setattr(calls, "MIN_ROW_COUNT_PER_THREAD", 1)
    kernels.set_thread_count(thread_count)
    request.addfinalizer(lambda: kernels.set_thread_count(1))
    rows, sums = (
        np.random.default_rng(0).integers(1 << 40, size=(3000, *VECTOR_SHAPE)),
        np.zeros((1, *VECTOR_SHAPE), np.int64),
    )
    zones._sum_rows(start, stop, np.zeros((3000, 2), np.int64), np.ones(3000, bool), rows, 0, sums)
    assert (sums[0] == rows[start:stop].sum(0)).all()


@pytest.fixture
def compiled_names(monkeypatch):
    compiled_names = []

    def run_compiler(names):
        compiled_names.extend(names)
        time.sleep(0.05 * bool(names))
        return {name: name.encode() for name in names}

    monkeypatch.setattr(loading, "_run_compiler", run_compiler)
    return compiled_names


def check_code(directories):
    assert loading.fetch_code(NAMES, directories) == [name.encode() for name in NAMES]


def test_of_31_processes_that_start_together_one_compiles(tmp_path, compiled_names):
    with ThreadPoolExecutor(31) as threads:
        list(threads.map(check_code, [[tmp_path]] * 31))
    assert compiled_names == NAMES


def test_torn_file_is_compiled_again(tmp_path, compiled_names):
    check_code([tmp_path])
    (tmp_path / NAMES[1]).write_bytes((tmp_path / NAMES[1]).read_bytes()[:-1])
    for _ in range(2):
        check_code([tmp_path])
    assert compiled_names == [*NAMES, NAMES[1]]


def test_unwritable_directory_is_skipped(tmp_path, compiled_names):
    (tmp_path / "file").touch()
    unwritable = tmp_path / "file" / "cache"
    for _ in range(2):
        check_code([unwritable, tmp_path / "data"])
    assert compiled_names == NAMES
    check_code([unwritable])
    assert compiled_names == 2 * NAMES


def test_constant_in_a_called_function_is_part_of_the_file_name(monkeypatch):
    name = loading.get_file_name(update.__name__)
    monkeypatch.setattr(update, "MAX_RESPONSE_PER_WIDTH", 5)
    assert loading.get_file_name(update.__name__) != name


def test_constant_of_another_module_is_part_of_the_file_name(monkeypatch):
    monkeypatch.setitem(loading.KERNELS, "sample", [lambda start, stop: update.MAX_PRICE])
    name = loading.get_file_name("sample")
    monkeypatch.setattr(update, "MAX_PRICE", 5)
    assert loading.get_file_name("sample") != name


def list_modules(code):
    command = [sys.executable, "-c", f"import sys; {code}; print(*sys.modules)"]
    return set(subprocess.run(command, check=True, capture_output=True, text=True).stdout.split())


def test_validator_loads_every_kernel_before_it_starts_and_never_imports_numba():
    package = Path(gridquorum.__file__).parent
    expected = {
        ".".join(path.relative_to(package.parent).with_suffix("").parts)
        for path in package.rglob("*.py")
        if "\n@kernel\n" in path.read_text() and not path.is_relative_to(package / "site")
    }
    modules = list_modules("from gridquorum.validator.hosting import process; process.load_kernels()")
    assert len(expected) > 5 and expected <= modules
    assert "numba" not in modules


def test_agent_and_meter_import_no_compiler():
    modules = list_modules("import gridquorum.cli.main, gridquorum.site.agent_core, gridquorum.meter.policy")
    assert not modules & {"numba", "llvmlite"}


@pytest.mark.parametrize(("entry_count", "expected_counts"), [(263, []), (264, [2])])
def test_costly_rows_are_split_among_threads_sooner(entry_count, expected_counts, monkeypatch, request):
    thread_counts = []
    monkeypatch.setattr(calls, "_share_range", lambda *arguments: thread_counts.append(arguments[1]))
    kernels.set_thread_count(4)
    request.addfinalizer(lambda: kernels.set_thread_count(1))
    verify_item_list([bytes(100)] * entry_count, b"", NO_LANES)
    assert thread_counts == expected_counts
