"""As stalled_disk_refuses.py, but the requests that need no disk take 100 ms.
--control: the disk does not stall.
"""

from pathlib import Path

AT_ONCE = "return response.end();"
script = Path(__file__).with_name("stalled_disk_refuses.py").read_text()
assert AT_ONCE in script
exec(script.replace(AT_ONCE, "return setTimeout(() => response.end(), 100);"))
