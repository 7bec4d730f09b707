package fleetfile

import (
	"github.com/goccy/go-yaml/ast"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// clientCA reads the text of PEM certificates, which is usually a block of lines.
func (v Value) clientCA() fleet.ClientCA {
	if block, ok := v.node.(*ast.LiteralNode); ok {
		v.node = block.Value
	}
	authorities, err := pki.ReadClientCA(v.Text())
	if err != nil {
		v.Fail("%s can't be used: %v", v.key, err)
	}
	return authorities.Text()
}
