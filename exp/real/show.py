#!/usr/bin/env python3
"""Prints each request of the given .jsonl files, with the steps of 3 ms or more."""
import fileinput, json, re
for r in map(json.loads, fileinput.input()):
    if r["kind"] == "details": continue
    steps = [f"{n}={float(d):.0f}" + (f"[{x}]" if "=" in x else "") for n, d, x in re.findall(r'([\w-]+);dur=([\d.]+)(?:;desc="([^"]*)")?', r["timing"] or "") if float(d) >= 3 or "=" in x]
    print(r["at"], r["stack"], r["kind"], r["route"], r["ms"], r["wake"] or "", "" if r["right"] else "WRONG " + r["text"], f"load={r['load']} steal={r['steal']}", *steps)
