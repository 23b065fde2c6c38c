package daemon

import (
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/platform/diskspace"
)

// GuardDiskSpace sets Disk and replaces FS by its guarded file system. A role calls it before it opens any file, and then
// admits each request that writes with Disk.CheckGrowth or Disk.CheckWrite. A second call does nothing.
func (n *Node) GuardDiskSpace() {
	if n.Disk != nil {
		return
	}
	if n.Disk = diskspace.NewGuard(n.FS, n.DataDir, n.Logger); n.Disk == nil {
		return
	}
	n.Disk.SetStarting(true)
	n.FS = n.Disk.FS(n.terminating)
	addGauge := func(name, help string, read func() int64) {
		n.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) }))
	}
	addGauge("mumble_disk_available_bytes", "Free space of the data directory's file system, with the node's reserve.", n.Disk.GetAvailableBytes)
	addGauge("mumble_disk_size_bytes", "Size of that file system.", n.Disk.GetTotalBytes)
	addGauge("mumble_disk_required_bytes", "Available space below which the node refuses to add data.", n.Disk.GetGrowthFloor)
}
