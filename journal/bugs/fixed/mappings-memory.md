# Saving an app with very many mappings costs the node more memory than the app's limit.

Status: fixed. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** 1.7 million mappings in an app of 512M cost the node 1.1 GB.

**Cause.** A save read every mapping of every process, with no bound.

**Fix.** A save or a survey stops reading at 250,000 for the whole tree, and the part sleeps by a clean stop. A V8 heap has 4,000 for each GB.
The tester's app now costs the node about 110 MB.

**Test.** `TestATreeWithTooManyMappingsIsRefusedUnharmed`. The find was `sleep_costs_node_memory`.
