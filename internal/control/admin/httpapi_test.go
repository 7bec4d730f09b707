package admin

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
	"github.com/stretchr/testify/require"

	"requorum/client"
)

func TestTheOpenAPIFileHasEveryRouteAndField(t *testing.T) {
	var file struct {
		Paths      map[string]map[string]any
		Components struct {
			Schemas map[string]struct{ Properties map[string]any }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(client.OpenAPI), &file))
	var described []string
	for path, operations := range file.Paths {
		for method := range operations {
			if method != "parameters" {
				described = append(described, strings.ToUpper(method)+" /api/v1"+path)
			}
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(new(Server).routes())), described)

	types := []any{
		client.Spec{}, client.Limits{}, client.Status{}, client.Cluster{}, client.ClusterList{}, client.CertificateRequest{}, client.Certificate{},
		client.Event{}, client.EventList{}, client.Ticket{}, client.Error{}, client.Authority{}, client.Issuer{}, client.OldUser{}, client.Upgrade{}, client.Part{}, client.FinishRequest{},
		client.Copy{}, client.CopyList{}, client.Top{}, client.ClusterLoad{}, client.MachineLoad{}, client.Usage{}, client.Span{}, client.ClusterUsage{},
		client.Rollout{}, client.RolloutCluster{}, client.RolloutMachine{}, client.RolloutRequest{},
	}
	require.Len(t, file.Components.Schemas, len(types))
	for _, value := range types {
		var fields []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(value)) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" && !field.Anonymous {
				fields = append(fields, name)
			}
		}
		require.ElementsMatch(t, fields, slices.Collect(maps.Keys(file.Components.Schemas[reflect.TypeOf(value).Name()].Properties)))
	}
}
