package admin

import (
	"fmt"

	"requorum/internal/core/detect"
	"requorum/internal/wire/api"
)

// unwellPlaces names the zone or the racks that are not well, if any.
func unwellPlaces(v detect.Verdict) (places []api.UnwellPlace) {
	causes := map[detect.Health]string{detect.Sick: "its network loses or delays packets", detect.Failing: "it loses one rack after another"}
	cause := causes[v.Health]
	for _, rack := range v.Racks {
		places = append(places, api.UnwellPlace{Place: fmt.Sprint("rack ", rack), Health: v.Health, Cause: cause})
	}
	if v.Health != detect.Well && len(places) == 0 {
		places = append(places, api.UnwellPlace{Place: fmt.Sprint("zone ", v.Zone), Health: v.Health, Cause: cause})
	}
	for _, id := range v.Machines {
		places = append(places, api.UnwellPlace{Place: fmt.Sprint("machine ", id), Health: detect.Sick, Cause: causes[detect.Sick]})
	}
	return places
}

func slowMachines(view api.Overview) (slow []api.SlowMachine) {
	for _, m := range view.Machines {
		if m.Slow != "" {
			slow = append(slow, api.SlowMachine{Machine: m.ID, Cause: m.Slow})
		}
	}
	return slow
}
