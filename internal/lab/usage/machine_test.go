package usage

import (
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

func TestATunnelsBytesAndAPartitionsTimeCountOnce(t *testing.T) {
	before := Counters{
		use: record.Use{record.User: 10}, disks: map[string]int64{"vda": 5, "vda1": 5},
		interfaces: procfs.NetDev{"lo": {}, "eth0": {RxBytes: 1000}, "tun0": {}},
	}
	after := Counters{
		use: record.Use{record.User: 30}, disks: map[string]int64{"vda": 12, "vda1": 11, "new": 900},
		interfaces: procfs.NetDev{"lo": {RxBytes: 9000, TxBytes: 9000}, "eth0": {RxBytes: 1110, TxBytes: 55}, "tun0": {RxBytes: 100, TxBytes: 50}},
	}
	if got, want := after.Since(before), (record.Use{record.User: 20, record.DiskBusy: 7, record.BytesIn: 110, record.BytesOut: 55}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
