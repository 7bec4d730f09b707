package drill

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/drill/hostmeter"
	"requorum/internal/lab/drill/report"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// This file gathers what the report needs to say where the time went.

const (
	// hardwareTries is how many round trips and syncs are timed, and hardwareWait bounds each kind on a busy host.
	hardwareTries, hardwareWait = 15, time.Second
	// meterBefore is how much of the host's samples is kept while no fault has come.
	meterBefore = 10 * time.Second
)

// measureHardware comes before the traffic. What it can't measure stays zero, and the report then shows no limit.
func (d *Drill) measureHardware(ctx context.Context) {
	if d.Admin == nil {
		return
	}
	roundTrip, errCall := median(func() error {
		_, err := access.Read(ctx, d.Admin, api.GetSetup, rpc.None{}) // which an operator answers from memory
		return err
	})
	file, err := os.CreateTemp(d.options.Dir, "sync-")
	if err != nil || errCall != nil {
		return
	}
	defer os.Remove(file.Name())
	defer file.Close()
	sync, err := median(func() error {
		_, err := file.WriteAt(make([]byte, 4<<10), 0)
		return errors.Join(err, file.Sync())
	})
	if err == nil {
		d.hardware = report.Hardware{SuspectAfter: report.Seconds(fleet.Policy{SuspectAfter: d.scenario.Fleet.SuspectAfter}.SuspectsAfter()), RoundTrip: roundTrip, Sync: sync}
	}
}

func median(try func() error) (report.Seconds, error) {
	var times []time.Duration
	for until := time.Now().Add(hardwareWait); len(times) < hardwareTries && time.Now().Before(until); {
		began := time.Now()
		if err := try(); err != nil {
			return 0, err
		}
		times = append(times, time.Since(began))
	}
	return report.Seconds(history.Quantile(times, 0.5)), nil
}

// errMetered ends the recording of the host.
var errMetered = errors.New("the samples cover the recoveries")

// meterHost keeps this host's samples from around the first fault.
func (d *Drill) meterHost(ctx context.Context) {
	err := hostmeter.Record(ctx, func(s hostmeter.Sample) error {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.samples = append(d.samples, s); d.first.To == 0 {
			d.samples = d.samples[max(0, len(d.samples)-int(meterBefore/hostmeter.Every)):]
		} else if d.now() > d.first.From+report.MeterFor {
			return errMetered
		}
		return nil
	})
	if err != nil && !errors.Is(err, errMetered) {
		d.logf("this host's use is not measured: %v", err)
	}
}

// hushed reports whether a look at the fleet would now add to the time that is being measured. That is so from a
// scenario's only fault until the clusters that it hit take writes again, or for noticeTime if some don't.
func (d *Drill) hushed() bool {
	if len(d.scenario.Faults) != 1 { // a later step may need a fresh view
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if due := d.scenario.Faults[0].At; d.first.To == 0 {
		return due > 0 && (d.now()-due).Abs() < history.Late
	}
	return d.now() < d.first.To+noticeTime && slices.ContainsFunc(d.clusters, func(c *cluster) bool { return c.hit && !c.tenant.AnsweredSince(d.first.To) })
}

// recoveries says how each generation since the drill began came about, and has the stages of the first that opened.
// It needs an operator, and no verdict rests on it.
func (d *Drill) recoveries(ctx context.Context, c *cluster) (paths []fleet.Path, first *report.Recovery) {
	if d.Admin == nil || c.view.Generation <= c.initial {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	past, _ := access.Read(ctx, d.Admin, api.GetTimelines, c.spec.Name)
	fault := d.epoch.Add(c.fault.From)
	for _, certificate := range past.Certificates {
		if certificate.Generation <= c.initial {
			continue
		}
		paths = append(paths, certificate.Path())
		if t, kept := past.TimelineOf(certificate.Generation); kept && first == nil && c.hit && certificate.At.After(fault) {
			first = report.RecoveryOf(certificate, t, fault)
		}
	}
	return paths, first
}
