package adminapi

import (
	"reflect"
	"strings"
	"testing"
)

func TestNoPlainFieldOfARequestMayBeNull(t *testing.T) {
	for _, request := range []any{
		StatusRequest{}, DrainRequest{}, RemoveRequest{}, MaintenanceRequest{}, TrustRequest{}, EventsRequest{}, FailoverRequest{},
		CellRequest{}, SalvageRequest{}, ForgetRequest{}, JobRequest{}, JobsRequest{}, ScaleRequest{}, LookupRequest{}, LoanRequest{},
		OutputRequest{}, TokenRequest{}, TableSpec{},
	} {
		into := reflect.TypeOf(request)
		for _, field := range reflect.VisibleFields(into) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if kind := field.Type.Kind(); name == "" || kind == reflect.Slice || kind == reflect.Map {
				continue
			}
			if err := DecodeRequest([]byte(`{"`+name+`": null}`), reflect.New(into).Interface()); err == nil {
				t.Errorf("%v took a null for %s", into, name)
			}
		}
	}
}

func TestGapsInARequest(t *testing.T) {
	for _, tc := range []struct {
		request    any
		body, want string
	}{
		{new(FailoverRequest), `{"cell": "a", "dry_run": null}`, "dry_run is null"},
		{new(ScaleRequest), `{"name": "web"}`, "it needs count"},
		{new(ScaleRequest), `{"name": "null", "count": 0}`, ""},
		{new(MaintenanceRequest), `{"domain": "rack-1"}`, "it needs for_ns"},
		{new(TokenRequest), `{"name": "a", "roles": ["look", null]}`, "an item of roles is null"},
		{new(CheckTablesRequest), `{"tables": [{"name": null}]}`, "name is null"},
		{new(CheckTablesRequest), `{"tables": null}`, ""},
		{new(OutputRequest), `{"job": "a", "cursor": null}`, ""},
		{new(None), `null`, ""},
	} {
		err := DecodeRequest([]byte(tc.body), tc.request)
		if (err == nil) != (tc.want == "") || err != nil && !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%s: got %v, want %q", tc.body, err, tc.want)
		}
	}
}
