package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Rules numbers the rules that this package judges by, and each certificate names it. Raise it
// whenever a case can get another verdict. A certificate is audited by its own rules, so either the
// new ones still reach every earlier verdict, or AsJudged must undo the difference.
const Rules = 11

// AsJudged returns a certificate's case without what its own rules passed over. Until version 7, a mirror of the
// closed generation that was not in force gave nothing, unless it had the freshest log. Until version 9, a short tail
// counted against a running base, wherever that was listed.
func AsJudged(cert fleet.Certificate) fleet.Case {
	c := cert.Case
	i := slices.IndexFunc(c.Witnesses, func(w fleet.Witness) bool { return w.Volume == cert.Origin.Source })
	if cert.Rules < 9 && cert.Origin.Hot && i > 0 {
		c.Witnesses = slices.Concat(c.Witnesses[i:i+1], c.Witnesses[:i], c.Witnesses[i+1:])
	}
	if cert.Rules >= 7 {
		return c
	}
	c.Mirrors = slices.DeleteFunc(slices.Clone(c.Mirrors), func(w fleet.MirrorWitness) bool {
		gave := slices.ContainsFunc(cert.Origin.Tail, func(s fleet.Stretch) bool { return s.Mirror == w.ID })
		return w.State != fleet.InForce && speaks(c, w) && !gave
	})
	return c
}
