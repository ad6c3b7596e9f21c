# A named pipe that has had no writer yet reads end of file after a wake.

Status: open. Rank B9.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Node closed its control pipe, and the first writer got `ENXIO`.

**Cause,** from reading. `makePipe` in `engine/fdstate/pipe.go` opens and closes a writer after the reader, which the kernel reports as a hang-up.

**Test.** `images/fifo_reads_end.py` in `test/known`, expected to fail.
