package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEveryCommandIsInASectionOfTheHelp(t *testing.T) {
	for _, c := range newRoot(&globals{}).Commands() {
		assert.True(t, c.Hidden || c.GroupID != "", c.Name())
	}
}
