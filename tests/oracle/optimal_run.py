"""Writes the output directory of a run in which every schedule is the central optimum."""

import json

import numpy as np

from tests.oracle.central import solve_central
from tests.oracle.checker import align_rows
from tests.oracle.mixed_integer import Limits
from tests.oracle.model import PlanInputs
from tests.oracle.plant_optimum import fix_commitments, list_planned_plant, solve_plant_optimum
from tests.oracle.plant_rules import advance_commitment
from tests.oracle.run_files import (
    Schedule,
    get_price_path,
    get_schedule_path,
    get_state_path,
    read_schedule,
    write_schedule,
)


def _commit_plant(scenario, inputs):
    if not any(list_planned_plant(scenario, inputs)):
        return inputs
    return fix_commitments(
        scenario, inputs, solve_plant_optimum(scenario, inputs, Limits(np.inf)).commitments
    )


def _format_commitment(commitment):
    return "".join(map(str, commitment.astype(int)))


def write_optimal_run(scenario, output_directory, solve_count, shift_kw=0.0):
    """Roll `solve_count` plans. Each but the first shifts the electricity target of 8 intervals."""
    for name in ("states", "prices"):
        (output_directory / name).mkdir(parents=True)
    inputs = PlanInputs(scenario.start_interval)
    solves = []
    for solve in range(1, solve_count + 1):
        inputs = _commit_plant(scenario, inputs)
        optimum = solve_central(scenario, inputs)
        schedule_path = get_schedule_path(output_directory, solve)
        write_schedule(schedule_path, Schedule(inputs.first_interval, optimum.draw_kw, inputs.target_kw))
        price_table = np.vstack((np.arange(optimum.prices.shape[1]), np.nan_to_num(optimum.prices))).T
        np.savetxt(get_price_path(output_directory, solve), price_table, delimiter=",", header="prices")
        if inputs.states:
            state = {"first_interval": inputs.first_interval, "held_sites": [], "sites": inputs.states}
            get_state_path(output_directory, solve).write_text(json.dumps(state, default=_format_commitment))
        schedule = read_schedule(schedule_path)
        imbalance_kw = np.abs(sum(schedule.rows_kw.values()) - schedule.target_kw).max()
        solves.append(
            {
                "solve": solve,
                "outcome": "published",
                "round_count": 1,
                "submission_count": len(scenario.sites),
                "max_imbalance_kw": imbalance_kw,
            }
        )
        for site, index, state in list_planned_plant(scenario, inputs):
            next_state = optimum.next_states[site.id][index]
            next_state |= (
                advance_commitment(site.devices[index], state, inputs.first_interval, 1) | next_state
            )
        inputs = PlanInputs(inputs.first_interval + 1, states=optimum.next_states)
        inputs.previous_kw = align_rows(schedule, inputs.first_interval)
        inputs.target_kw[0, :8] = shift_kw
    report = {
        "site_count": len(scenario.sites),
        "validator_count": 4,
        "solves": solves,
        "replicas_identical": True,
    }
    (output_directory / "report.json").write_text(json.dumps(report))
