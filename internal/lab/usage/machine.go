package usage

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// Counters are the kernel's, since the machine started. What it does not tell stays 0.
type Counters struct {
	use        record.Use
	disks      map[string]int64
	interfaces procfs.NetDev
}

// ReadCounters reads them, with the times of some cores.
func ReadCounters(cores []int) (c Counters) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return c
	}
	stat, _ := proc.Stat()
	for _, core := range cores {
		t := stat.CPU[int64(core)]
		for r, seconds := range [...]float64{
			record.User: t.User + t.Nice, record.System: t.System, record.SoftIRQ: t.SoftIRQ + t.IRQ, record.IOWait: t.Iowait, record.Stolen: t.Steal, record.Idle: t.Idle,
		} {
			c.use[r] += int64(seconds * 1e6)
		}
	}
	for r, name := range map[record.Resource]string{record.CoreStall: "cpu", record.DiskStall: "io"} {
		if pressure, _ := proc.PSIStatsForResource(name); pressure.Some != nil {
			c.use[r] = int64(pressure.Some.Total)
		}
	}
	if self, err := proc.Self(); err == nil {
		if snmp, _ := self.Snmp(); snmp.RetransSegs != nil && snmp.Udp.RcvbufErrors != nil {
			c.use[record.Retransmits], c.use[record.Drops] = int64(*snmp.RetransSegs), int64(*snmp.Udp.RcvbufErrors)
		}
	}
	c.interfaces, _ = proc.NetDev()
	for _, i := range c.interfaces {
		c.use[record.Drops] += int64(i.RxDropped + i.TxDropped)
	}
	c.disks = readDisks()
	return c
}

// readDisks returns how long each has been busy.
func readDisks() map[string]int64 {
	busy := map[string]int64{}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, d := range disks {
			busy[d.DeviceName] = int64(d.IOsTotalTicks) * 1e3
		}
	}
	return busy
}

// Since is what the machine has done since an earlier reading.
func (c Counters) Since(earlier Counters) (u record.Use) {
	for r := range u {
		u[r] = max(0, c.use[r]-earlier.use[r])
	}
	for name, busy := range c.disks {
		if before, ok := earlier.disks[name]; ok {
			u[record.DiskBusy] = max(u[record.DiskBusy], busy-before)
		}
	}
	for name, i := range c.interfaces {
		if before, ok := earlier.interfaces[name]; ok && name != "lo" {
			u[record.BytesIn] = max(u[record.BytesIn], int64(i.RxBytes-before.RxBytes))
			u[record.BytesOut] = max(u[record.BytesOut], int64(i.TxBytes-before.TxBytes))
		}
	}
	return u
}
