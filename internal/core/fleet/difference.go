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

// Vouchers are the copies that were found alike just after one of them gave a snapshot.
type Vouchers struct {
	Volumes []VolumeID `json:"volumes"`
	// All is set if those were all the voters, and at least three.
	All bool `json:"all,omitempty"`
}

// Dissenter returns the retired volume, if it was found to differ from the members and may be chosen.
func (c Cluster) Dissenter(v VolumeID) *Retired {
	if i := slices.IndexFunc(c.Retired, func(r Retired) bool { return r.Volume == v && r.Differs != nil && !r.Keep }); i >= 0 {
		return &c.Retired[i]
	}
	return nil
}
