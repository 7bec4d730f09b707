package fleetfile

import (
	"errors"

	"github.com/goccy/go-yaml/ast"

	"requorum/internal/core/fleet"
)

// labels keeps the letter case of keys, unlike Mapping.
func (v Value) labels() fleet.Labels {
	m, ok := v.node.(*ast.MappingNode)
	if !ok && !v.empty() {
		v.Fail("labels must be a mapping, such as {team: payments}")
	}
	if !ok || len(m.Values) == 0 {
		return nil
	}
	labels := fleet.Labels{}
	for _, pair := range m.Values {
		key := pair.Key.GetToken()
		value := v.r.at("the label "+key.Value, key.Position.Line, pair.Value)
		labels[key.Value] = value.Text()
	}
	if refusal, wrong := errors.AsType[*fleet.Refusal](labels.Check()); wrong {
		v.Fail("%s", refusal.Detail)
	}
	return labels
}
