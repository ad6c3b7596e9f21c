package known

// bugs has a row for each script in this folder. When a bug is fixed, delete its script and its row.
var bugs = []bug{
	{"cluster/idle_device_taken.py", "idle-device-taken.md", racy},
	{"cluster/image_stays_open.py", "image-held.md", unseen},
	{"cluster/request_unanswered.py", "unanswered-in-chaos.md", unseen},
	{"cluster/sweep_has_no_pause.py", "many-replicas-idle-cost.md", slow},
	{"cluster/two_back_after_power_loss.py", "few-nodes-cannot-start.md", slow},
	{"cluster/url_breaks_asyncpg.py", "../fixed/url-breaks-asyncpg.md", fixed},
	{"images/known29_forks_killed.py", "forks-killed.md", racy},
	{"images/large_mapping_is_read.py", "large-mapping-wakes-slowly.md", quick},
	{"images/shared_memory_slow.py", "shared-memory-wakes-slowly.md", quick},
	{"images/socket_in_shared_folder.py", "socket-in-shared-folder.md", quick},
	{"images/stat_reads_escape_cpus.py", "stat-reads-escape-cpus.md", racy},
	{"images/throttled_crowd.py", "../fixed/throttled-crowd-cannot-sleep.md", fixed},
	{"load/pool_keeps_growing.py", "pool-grows.md", racy},
	{"load/slow_boot_refuses.py", "refusals-without-fault.md", quick},
	{"load/stalled_disk_refuses.py", "stalled-disk-looks-like-overload.md", fixed},
	{"load/stalled_disk_refuses_slower.py", "stalled-disk-looks-like-overload.md", slow},
	{"load/starved_entry_refuses_late.py", "late-refusals.md", timed},
	{"load/starved_home_boots.py", "starved-node-boots.md", timed},
	{"load/storm_misses_target.py", "wake-target-missed.md", timed},
	{"load/stuck_read_hangs_alone.py", "../fixed/stuck-disk-hangs.md", fixed},
	{"load/takeover_waits_for_follower.py", "slow-takeover.md", timed},
	{"proxy/full_link_cuts_downloads.py", "../fixed/full-link-cuts-downloads.md", fixed},
	{"proxy/h2_answer_waits_for_upload.py", "h2-answer-waits-for-upload.md", quick},
	{"proxy/h2_tail_in_own_buffer.py", "../fixed/h2-tail-is-cut.md", fixed},
}
