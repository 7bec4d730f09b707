package fleetfile

import (
	"slices"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// Adoption is a cluster to adopt. Its source has the paths of the keys and of the password, in place of their contents.
type Adoption struct {
	Spec   fleet.Spec
	Source adoption.Source
}

// ParseAdoptions reads a list of clusters as in a fleet file, each of which also says where it is now.
func ParseAdoptions(name string, text []byte) (all []Adoption, _ error) {
	one := func(v Value) {
		var s adoption.Source
		text := func(into *string) func(Value) { return func(v Value) { *into = v.Text() } }
		e := readEntryWith(v, "", Fields{
			"from":   func(v Value) { v.List(func(v Value) { s.Endpoints = append(s.Endpoints, v.Text()) }) },
			"logins": func(v Value) { v.List(func(v Value) { s.Logins = append(s.Logins, v.Text()) }) },
			"cacert": text(&s.Client.CA), "cert": text(&s.Client.Cert), "key": text(&s.Client.Key),
			"peerCacert": text(&s.Peer.CA), "peerCert": text(&s.Peer.Cert), "peerKey": text(&s.Peer.Key),
			"user": text(&s.User), "passwordFile": text(&s.Password),
		})
		if len(s.Endpoints) == 0 || e.count != 0 {
			v.Fail("%s needs from, the list of its client URLs, and can have no count", e.spec.Name)
		} else if slices.ContainsFunc(all, func(a Adoption) bool { return a.Spec.Name == e.spec.Name }) {
			v.Fail("%s is listed twice", e.spec.Name)
		} else if places := len(e.spec.Layout); places != 0 && places != e.spec.Members {
			v.Fail("%s: the layout has %d places for %d members", e.spec.Name, places, e.spec.Members)
		}
		all = append(all, Adoption{e.spec, s})
	}
	err := Decode(name, text, func(root Value) {
		root.Mapping(Fields{"clusters": func(v Value) { v.List(one) }})
		if len(all) == 0 {
			root.Fail("the file lists no clusters")
		}
	})
	return all, err
}
