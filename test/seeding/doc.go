// Package seeding has the long tests that look for a lost row when faults strike many stacks in mid-load.
package seeding
