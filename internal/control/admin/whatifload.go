package admin

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
)

// foreseeLoad spreads all the work that the machines do now over those that would be left to do it. Agents report
// shares, so it takes the machines to be alike. It returns nil if none has reported its load, or none would be left.
func foreseeLoad(req api.WhatIfRequest, machines []api.MachineView, drained []fleet.MachineID) *api.LoadForecast {
	var cpu, disk, now, left strain.Percent
	for _, m := range machines {
		if m.Silent || m.Strain == (strain.Reading{}) {
			continue
		}
		cpu, disk, now = cpu+m.Strain.CPU, disk+m.Strain.Disk, now+1
		if !slices.ContainsFunc(req.Lose, m.Site().In) && !m.Site().Among(drained) {
			left++
		}
	}
	if left == 0 {
		return nil
	}
	return &api.LoadForecast{CPUNow: cpu / now, CPU: cpu / left, DiskNow: disk / now, Disk: disk / left}
}
