package known

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type verdict struct{ failed bool }

func (*verdict) Helper()                 {}
func (*verdict) Logf(string, ...any)     {}
func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestOnlyTheBugsOwnSymptomIsExcused(t *testing.T) {
	bug := Bug{Name: "hang-0", Symptom: "no answer"}
	for name, c := range map[string]struct {
		judge  func(T, error)
		result error
		fails  bool
	}{
		"always, and it shows":     {bug.Always, errors.New("put: no answer"), false},
		"always, and it is gone":   {bug.Always, nil, true},
		"always, and another":      {bug.Always, errors.New("a write is lost"), true},
		"sometimes, and it shows":  {bug.Sometimes, errors.New("put: no answer"), false},
		"sometimes, and it passes": {bug.Sometimes, nil, false},
		"sometimes, and another":   {bug.Sometimes, errors.New("a write is lost"), true},
		"no symptom is named":      {Bug{Name: "hang-0"}.Sometimes, errors.New("a write is lost"), true},
	} {
		var v verdict
		c.judge(&v, c.result)
		require.Equal(t, c.fails, v.failed, name)
	}
}
