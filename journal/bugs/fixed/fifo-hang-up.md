# A named pipe that has had no writer yet reads end of file after a wake.

Status: fixed. Rank B9.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Node closed its control pipe, and the first writer got `ENXIO`.

**Cause.** `makePipe` in `engine/fdstate/pipe.go` opens and closes a writer after the reader, which the kernel reports as a hang-up.

**Fix.** The save notes which readers have seen no hang-up, and the rebuild opens those after its own writer has gone. Earlier images lack the note, and wake as before.

**Test.** `TestStateSurvivesSleeps`, case `named_pipes_between_their_users`. The find was `fifo_reads_end`.
