package known

// bugs has a row for each script in this folder. When a bug is fixed, delete its script and its row.
var bugs = []bug{
	{"backups/endless_grants.py", "grant-fails-backup.md", slow},
	{"backups/neighbour_fails_backups.py", "crowded-node-fails-backups.md", slow},
	{"cluster/idle_device_taken.py", "idle-device-taken.md", slow},
	{"cluster/image_stays_open.py", "image-held.md", race},
	{"cluster/request_unanswered.py", "unanswered-in-chaos.md", race},
	{"cluster/two_back_after_power_loss.py", "few-nodes-cannot-start.md", slow},
	{"images/known29_forks_killed.py", "forks-killed.md", race},
	{"images/reaped_mountinfo_boots.py", "reaped-stat-open-boots.md", slow},
	{"images/shared_memory_slow.py", "shared-memory-wakes-slowly.md", race},
	{"images/stat_reads_escape_cpus.py", "stat-reads-escape-cpus.md", race},
	{"load/pool_keeps_growing.py", "pool-grows.md", slow},
	{"load/slow_boot_refuses.py", "refusals-without-fault.md", slow},
	{"load/starved_entry_refuses_late.py", "late-refusals.md", race},
	{"load/starved_home_boots.py", "starved-node-boots.md", race},
	{"load/storm_misses_target.py", "wake-target-missed.md", race},
	{"load/stuck_read_hangs_alone.py", "stuck-disk-hangs.md", slow},
	{"load/takeover_waits_for_follower.py", "slow-takeover.md", race},
	{"proxy/h2_answer_waits_for_upload.py", "h2-answer-waits-for-upload.md", slow},
	{"proxy/h2_tail_in_own_buffer.py", "h2-tail-is-cut.md", slow},
}
