"""Holds a record against the promises. It reads nothing else."""
from collections import Counter

from .judge_moderation import Moderation
from .judge_states import States
from .judge_streams import Streams
from .judge_writes import Writes


class Judge(Writes, States, Moderation, Streams):
    def report(self, cases: int = 1) -> int:
        for name, count in sorted(self.counts.items()):
            print(f"{count:9} {name}")
        for name, found in sorted(self.broken.items()):
            print(f"BROKEN {name} ({len(found)}x)")
            for case in found[:cases]:
                print("    " + case[:900])
        promises = sorted({int(name.split(":")[0]) for name in self.broken})
        faults = ", ".join(f"{count} {what}" for what, count in Counter(it["what"] for it in self.of("fault")).items())
        print("FAIL " + ", ".join(map(str, promises)) if promises else "PASS", f"| {sum('code' in it for it in self.lines)} requests, faults: {faults or 'none'}")
        return int(bool(promises))
