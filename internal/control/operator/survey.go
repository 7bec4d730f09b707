package operator

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

func (h *hints) sighting(id fleet.MachineID, v fleet.VolumeID) detect.Sighting {
	return h.sightAt(time.Now())(id, v)
}

func (h *hints) sightAt(now time.Time) detect.Sight {
	ordered := h.picture.Load().maintenance
	return func(id fleet.MachineID, v fleet.VolumeID) detect.Sighting {
		s := detect.Sighting{Standing: h.judge.Of(id, now)}
		if ordered.Covers(id, now) {
			s.Health = detect.Maintained
		}
		if s.State == detect.Suspect && !h.machine(id).Suspect {
			s.State = detect.Late // a look must not hurry before the planner's picture has that
		}
		m := h.find(id)
		if m == nil {
			return s
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if last := m.volumes[v]; last != nil {
			s.VolumeHint = last.VolumeHint
		}
		s.Known = m.volumes != nil && s.State == detect.Heard
		return s
	}
}

func (h *hints) survey(c fleet.Cluster) detect.Survey {
	return detect.SurveyOf(c, h.sightAt(time.Now()))
}

// archiveSurvey is survey for a caller that wants only Unarchived and ArchiveGap, and what goes with them. It costs
// nothing for a cluster that has never reported either, so the whole fleet can be gone through every second.
func (h *hints) archiveSurvey(c *fleet.Cluster) detect.Survey {
	if _, ever := h.everUnarchived.Load(c.Spec.Name); !ever {
		return detect.Survey{}
	}
	return h.survey(*c)
}
