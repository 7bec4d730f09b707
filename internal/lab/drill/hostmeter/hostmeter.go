// Package hostmeter records what a host's processors, disks and network do, finely enough to tell one half second of a
// recovery from the next. A drill records its own host, and `requorum drill meter` any other.
package hostmeter

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// Every is the time between two samples.
const Every = 50 * time.Millisecond

// Sample has a host's counters at one moment. They only rise.
type Sample struct {
	Host string    `json:"host"`
	At   time.Time `json:"at"`
	// These are the seconds that all its processors have spent so. Network is the kernel's work on interrupts, which is
	// mostly packets. Withheld is what the hypervisor gave to others, and Disk is idle time while a process waited for a disk.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Network   float64 `json:"network"`
	Withheld  float64 `json:"withheld"`
	Disk      float64 `json:"disk"`
	Idle      float64 `json:"idle"`
	// DiskBusy has the seconds for which each disk has had work.
	DiskBusy map[string]float64 `json:"diskBusy"`
	// Sent and Dropped count packets.
	Sent    uint64 `json:"sent"`
	Dropped uint64 `json:"dropped"`
}

// Record gives each sample to keep, until ctx ends or that fails.
func Record(ctx context.Context, keep func(Sample) error) error {
	host, errHost := os.Hostname()
	proc, errProc := procfs.NewDefaultFS()
	disks, errDisks := blockdevice.NewDefaultFS()
	err := errors.Join(errHost, errProc, errDisks)
	for tick := time.Tick(Every); err == nil; {
		var s Sample
		if s, err = read(host, proc, disks); err == nil {
			err = keep(s)
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return err
		}
	}
	return err
}

func read(host string, proc procfs.FS, disks blockdevice.FS) (Sample, error) {
	stat, errStat := proc.Stat()
	cpu := stat.CPUTotal
	s := Sample{
		Host: host, At: time.Now().UTC(), Computing: cpu.User + cpu.Nice, Kernel: cpu.System, Network: cpu.IRQ + cpu.SoftIRQ,
		Withheld: cpu.Steal, Disk: cpu.Iowait, Idle: cpu.Idle, DiskBusy: map[string]float64{},
	}
	interfaces, errNet := proc.NetDev()
	total := interfaces.Total()
	s.Sent, s.Dropped = total.TxPackets, total.RxDropped+total.TxDropped
	all, errDisks := disks.ProcDiskstats()
	for _, d := range all {
		if d.IOsTotalTicks > 0 && !strings.HasPrefix(d.DeviceName, "loop") { // whose work is another disk's
			s.DiskBusy[d.DeviceName] = float64(d.IOsTotalTicks) / 1000
		}
	}
	return s, errors.Join(errStat, errNet, errDisks)
}

// Read returns the samples in a file of one to a line, that lie between two times. A last line that was cut short is passed over.
func Read(file io.Reader, from, to time.Time) (samples []Sample, _ error) {
	for lines := json.NewDecoder(file); ; {
		var s Sample
		switch err := lines.Decode(&s); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return samples, nil
		case err != nil:
			return nil, err
		case s.Host == "" || s.At.IsZero():
			return nil, errors.New("a line names no host or no time")
		case !s.At.Before(from) && !s.At.After(to):
			samples = append(samples, s)
		}
	}
}

// Use is what a host did between two samples. The shares of its processors' time add up to one.
type Use struct {
	Host      string  `json:"host"`
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Network   float64 `json:"network"`
	Withheld  float64 `json:"withheld"`
	Disk      float64 `json:"disk"`
	Idle      float64 `json:"idle"`
	// DiskBusy is the share of the time for which its busiest disk had work.
	DiskBusy         float64 `json:"diskBusy"`
	PacketsPerSecond float64 `json:"packetsPerSecond"`
	Dropped          uint64  `json:"dropped"`
}

// Around returns a host's last sample at or before one time, and its first at or after another. The samples must be
// in order. It returns none if they don't cover that stretch.
func Around(samples []Sample, from, to time.Time) []Sample {
	last := slices.IndexFunc(samples, func(s Sample) bool { return s.At.After(from) && !s.At.Before(to) })
	first := slices.IndexFunc(samples, func(s Sample) bool { return s.At.After(from) }) - 1
	if first < 0 || last < 0 {
		return nil
	}
	return []Sample{samples[first], samples[last]}
}

// Between returns a host's use between two samples. It is false if its counters have not moved.
func Between(a, b Sample) (_ Use, moved bool) {
	all := b.Computing + b.Kernel + b.Network + b.Withheld + b.Disk + b.Idle - (a.Computing + a.Kernel + a.Network + a.Withheld + a.Disk + a.Idle)
	if all <= 0 {
		return Use{}, false
	}
	seconds := b.At.Sub(a.At).Seconds()
	u := Use{
		Host: a.Host, Computing: (b.Computing - a.Computing) / all, Kernel: (b.Kernel - a.Kernel) / all, Network: (b.Network - a.Network) / all,
		Withheld: (b.Withheld - a.Withheld) / all, Disk: (b.Disk - a.Disk) / all, Idle: (b.Idle - a.Idle) / all,
		// An interface that goes away takes its counts with it.
		PacketsPerSecond: float64(max(b.Sent, a.Sent)-a.Sent) / seconds, Dropped: max(b.Dropped, a.Dropped) - a.Dropped,
	}
	for disk, busy := range a.DiskBusy {
		u.DiskBusy = max(u.DiskBusy, min(1, (b.DiskBusy[disk]-busy)/seconds))
	}
	return u, true
}
