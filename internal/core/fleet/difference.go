package fleet

import "slices"

// Difference says how an old copy, which is sound, differs from the cluster's.
type Difference struct {
	// At is the revision of the first write that differs. It is zero if no key does.
	At  Revision `json:"at,omitempty"`
	Why string   `json:"why"`
	// Applied and Revision are how far the old copy goes.
	Applied  Position `json:"applied"`
	Revision Revision `json:"revision"`
}

// Dissenter returns the retired volume, if it was found to differ from the members and may be chosen.
func (c Cluster) Dissenter(v VolumeID) *Retired {
	if i := slices.IndexFunc(c.Retired, func(r Retired) bool { return r.Volume == v && r.Differs != nil && !r.Keep }); i >= 0 {
		return &c.Retired[i]
	}
	return nil
}
