package gateway_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	cellstonev1 "github.com/cellstone/cellstone/api/cellstone/v1"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestTheAPIOffersEveryKindOfOperation(t *testing.T) {
	onlyInGoAndRedis := map[kv.OpKind]bool{kv.Expire: true, kv.Watch: true}
	op := new(cellstonev1.Op).ProtoReflect().Descriptor()
	offered := map[string]bool{}
	methods := op.ParentFile().Services().ByName("StoreService").Methods()
	for i := range methods.Len() {
		offered[strings.ToLower(string(methods.Get(i).Name()))] = true
	}
	for _, kind := range kv.UserKinds() {
		found := offered[kind.String()] || op.Fields().ByName(protoreflect.Name(kind.String())) != nil
		if found == onlyInGoAndRedis[kind] {
			t.Errorf("store.proto offers %v: %v", kind, found)
		}
	}
}
