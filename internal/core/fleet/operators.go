package fleet

// OperatorZones has the zone of every operator, dead ones included. It is empty where nobody said.
type OperatorZones map[OperatorID]string

// Concentration is a zone that holds most of the operators, so that the ledger loses its quorum with it.
type Concentration struct {
	Zone      string `json:"zone"`
	Operators int    `json:"operators"`
	Of        int    `json:"of"`
}

// Concentration returns nil if the ledger's quorum outlives any one zone that is known.
func (zones OperatorZones) Concentration() *Concentration {
	count := map[string]int{}
	for _, zone := range zones {
		count[zone]++
	}
	for zone, n := range count {
		if zone != "" && len(zones)-n < Majority(len(zones)) {
			return &Concentration{Zone: zone, Operators: n, Of: len(zones)}
		}
	}
	return nil
}
