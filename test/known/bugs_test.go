package known

// bugs has a row for each script in this folder. When a bug is fixed, delete its script and its row.
var bugs = []bug{
	{"backups/endless_grants.py", "bug-grant-fails-backup.md", slow},
	{"backups/neighbour_fails_backups.py", "bug-crowded-node-fails-backups.md", slow},
	{"cluster/two_back_after_power_loss.py", "bug-few-nodes-cannot-start.md", slow},
	{"containers/dotted_variable_dropped.py", "bug-dotted-variable-dropped.md", slow},
	{"containers/image_files_hidden.py", "bug-image-files-hidden.md", slow},
	{"images/fork_splits_discard.py", "bug-fork-splits-discard.md", slow},
	{"images/held_call_interrupted.py", "bug-held-calls-interrupted.md", slow},
	{"images/known29_forks_killed.py", "bug-forks-killed.md", race},
	{"images/large_mapping_slow.py", "bug-large-mapping-wakes-slowly.md", race},
	{"images/mremap_fails_after_wake.py", "bug-mremap-after-wake.md", quick},
	{"images/reset_error_lost.py", "bug-reset-socket-fails-save.md", slow},
	{"images/shared_memory_slow.py", "bug-shared-memory-wakes-slowly.md", race},
	{"images/short_transfer.py", "bug-short-transfers.md", slow},
	{"images/start_time_changes.py", "bug-child-start-time.md", slow},
	{"images/timed_epoll_interrupted.py", "bug-interrupted-calls.md", slow},
	{"jobs/sidekiq_job_unreported.py", "bug-sidekiq-job-hidden.md", slow},
	{"load/pool_keeps_growing.py", "bug-pool-grows.md", slow},
	{"load/slow_boot_refuses.py", "bug-refusals-without-fault.md", slow},
	{"load/starved_entry_refuses_late.py", "bug-late-refusals.md", race},
	{"load/starved_home_boots.py", "bug-starved-node-boots.md", race},
	{"load/storm_misses_target.py", "bug-wake-target-missed.md", race},
	{"load/stuck_read_hangs_alone.py", "bug-stuck-disk-hangs.md", slow},
	{"load/takeover_waits_for_follower.py", "bug-slow-takeover.md", race},
	{"tenants/known22_shared_file_locks.py", "bug-shared-file-locks.md", quick},
}
