#!/usr/bin/env -S python3 -B
"""The runner's exit code for each kind of scenario and each way in which one can end. No server runs."""
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

RUN = Path(__file__).resolve().parent.parent / "run"
FAIL = "require(False, 'no')"


def play(mark, body, *arguments, seconds=60):
    source = f"import os, time\nfrom lib.scenarios import *\n{mark}\ndef it():\n    {body}\nrun([it], seconds={seconds})\n"
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "one.py").write_text(source)
        command = [RUN, "--python", sys.executable, "--folder", folder, *arguments]
        done = subprocess.run(command, check=False, capture_output=True, text=True, env=os.environ | {"TMPDIR": folder})
    return done.returncode, "".join(done.stdout.splitlines()[-1:])


class Runner(unittest.TestCase):
    def test_only_a_scenario_that_must_hold_fails_the_run_by_failing(self):
        self.assertEqual(play("@must_hold", "pass"), (0, "holds: 1"))
        self.assertEqual(play("@must_hold", FAIL), (1, "FAILS, though it must hold: 1"))
        self.assertEqual(play("", FAIL), (0, "fails, as an open bug: 1"))
        self.assertEqual(play("", "pass"), (0, "HOLDS, though it is an open bug: 1"))
        self.assertEqual(play("@stated_limit", FAIL), (0, "fails, as a stated limit: 1"))

    def test_a_control_must_hold(self):
        self.assertEqual(play("", FAIL, "--control"), (1, "FAILS, though it must hold: 1"))

    def test_a_failed_set_up_fails_the_run(self):
        for mark in "", "@must_hold", "@stated_limit":
            for body in f"with set_up(): {FAIL}", "1 / 0", "os.kill(os.getppid(), 9)":
                self.assertEqual(play(mark, body), (1, "SET-UP FAILED: 1"), (mark, body))

    def test_time_that_runs_out_in_a_set_up_is_no_expected_failure(self):
        self.assertEqual(play("", "with set_up(): time.sleep(600)", seconds=5), (1, "SET-UP FAILED: 1"))

    def test_a_file_that_does_not_load_fails_the_run(self):
        self.assertEqual(play("@unknown", "pass")[0], 1)

    def test_long_scenarios_begin_early_and_files_take_turns(self):
        with tempfile.TemporaryDirectory() as folder:
            for file, seconds in ("a", 100), ("b", 100), ("c", 400):
                scenarios = "".join(f"def {file}{n}(): pass\n" for n in range(3))
                Path(folder, f"{file}.py").write_text(f"from lib.scenarios import *\n{scenarios}run([{file}0, {file}1, {file}2], seconds={seconds})\n")
            output = subprocess.check_output([RUN, "--python", sys.executable, "--folder", folder, "--jobs", "1"], text=True)
        self.assertEqual(" ".join(line[:2] for line in output.splitlines()[:-1]), "c0 a0 b0 c1 c2 a1 b1 a2 b2")


if __name__ == "__main__":
    unittest.main()
