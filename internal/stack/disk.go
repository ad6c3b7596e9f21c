package stack

import (
	"cmp"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/volume"
)

// describeVolumes says how much each volume holds, and why any is full.
func (m *Manager) describeVolumes(state ledger.State, status *Status) {
	limit, free := status.Release.Limits.DiskBytes, m.diskFree(status.ID)
	status.Short = slices.DeleteFunc(slices.Clone(status.Replicas), func(node peer.ID) bool { return !m.IsShortOn(node, state) })
	status.DiskUsedBytes = map[app.Part]int64{}
	for _, part := range app.Durable {
		used, name, limit, cure := *state.VolumeBytes(part), "/data", limit, ", or deploy with a larger --disk"
		switch {
		case part == app.DB:
			name = "the database"
		case part == app.Cache && state.DurableCache:
			name, limit, cure = "the cache's volume", service.RedisVolumeBytes, ""
		case part == app.Cache:
			continue
		}
		status.DiskUsedBytes[part] = used
		switch quota, disk := volume.Full(used, cmp.Or(limit, volume.Unlimited), free); {
		case quota:
			status.Full = append(status.Full, name+" is full: delete data"+cure)
		case disk:
			status.Full = append(status.Full, name+" is full, because a node is short of disk: delete data, or add disk")
		}
	}
}
