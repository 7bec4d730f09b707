package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Rules numbers the rules that this package judges by, and each certificate names it. Raise it
// whenever a case can get another verdict. A certificate is audited by its own rules, so either the
// new ones still reach every earlier verdict, or AsJudged must undo the difference.
const Rules = 8

// AsJudged returns a certificate's case without what its own rules passed over. Until version 7, a mirror of the
// closed generation that was not in force gave nothing, unless it had the freshest log.
func AsJudged(cert fleet.Certificate) fleet.Case {
	c := cert.Case
	if cert.Rules >= 7 {
		return c
	}
	c.Mirrors = slices.DeleteFunc(slices.Clone(c.Mirrors), func(w fleet.MirrorWitness) bool {
		gave := slices.ContainsFunc(cert.Origin.Tail, func(s fleet.Stretch) bool { return s.Mirror == w.ID })
		return w.State != fleet.InForce && speaks(c, w) && !gave
	})
	return c
}
