# The recipe for the whole fleet

Topic: Tests and measurements. The commands, sizes and times for 3,000 nodes, 400,000 apps and the storm with machines killed; rehearsed, not yet run.
