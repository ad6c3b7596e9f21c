"""An app has a cache of 600 MiB in shared memory, as APCu or nginx keep one, and a request reads one page.
The control's cache is private. Both are too near their limit to be loaded whole by choice.
"""

from common import booted, ok, py_app, start
from lib import CONTROL, unsure, verdict

SIZE_MIB = 600
CODE = f"""
cache = mmap.mmap(-1, {SIZE_MIB} << 20, flags=mmap.{"MAP_PRIVATE" if CONTROL else "MAP_SHARED"})
for _ in range({SIZE_MIB}): cache.write(os.urandom(1 << 20))
def loaded_mib():
    import ctypes
    pages, first = (ctypes.c_ubyte * (len(cache) >> 12))(), ctypes.c_char.from_buffer(cache)
    assert first.value and ctypes.CDLL(None).mincore(ctypes.byref(first), ctypes.c_size_t(len(cache)), pages) == 0
    return sum(page & 1 for page in pages) >> 8
"""

c, boot = start(py_app(CODE), "--memory", "750M", n=1)
c.sleep("a")
if booted(c, "a", boot):
    unsure("the app booted")
loaded = ok(c.get("a", "/loaded_mib"))
verdict(loaded > SIZE_MIB / 2, f"expected a wake to load little of the {SIZE_MIB} MiB; it loaded {loaded}")
