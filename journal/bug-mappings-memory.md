# Saving an app with very many mappings costs the node more memory than the app's limit.

Status: open. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 1.7 million mappings in an app of 512M cost the node 1.1 GB.

**Cause,** from reading. `engine/capture` does not bound the mappings of a process tree.

**Test.** `tenants/sleep_costs_node_memory.py` in `test/known`, expected to fail.
