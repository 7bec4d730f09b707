package fleet

import "slices"

// Path is how a generation came about, in a few words for people.
type Path string

// The paths. A hot source kept running, and a cold one booted.
const (
	Created       Path = "created"
	Overridden    Path = "override"
	HotOnMirrors  Path = "hot on mirrors"
	HotOnVolumes  Path = "hot on volumes"
	ColdOnMirrors Path = "cold on mirrors"
	ColdOnVolumes Path = "cold on volumes"
	FromArchive   Path = "from the archive"
)

// Path says how the certificate's generation came about. It is "on mirrors" if any mirror testified.
func (c Certificate) Path() Path {
	mirrored := slices.ContainsFunc(c.Case.Mirrors, func(w MirrorWitness) bool { return w.Testimony != nil && w.Testimony.Fault == nil })
	switch {
	case c.Case.Opened == 0:
		return Created
	case c.Origin.Kind() == NewHistory:
		return Overridden
	case c.Origin.FromArchive():
		return FromArchive
	case c.Origin.Hot && mirrored:
		return HotOnMirrors
	case c.Origin.Hot:
		return HotOnVolumes
	case mirrored:
		return ColdOnMirrors
	}
	return ColdOnVolumes
}
