// Package etcdhooks holds every reach into the private parts of etcd and bbolt. The compiler can't
// check these, so each has a test that runs it on a real server: an upgrade that moves one fails
// here, and not in a member.
//
// Unless it says otherwise, call a hook between etcdserver.NewServer and Start.
package etcdhooks

import (
	"fmt"
	"reflect"
)

// field returns the address of a private field. The path may lead through pointers and interfaces.
// It panics if there is no such field of type T.
func field[T any](owner any, path ...string) *T {
	v := find(owner, path...)
	if want := reflect.TypeFor[T](); v.Type() != want {
		panic(fmt.Sprintf("field %q of %T is a %s, not a %s", path, owner, v.Type(), want))
	}
	return (*T)(v.Addr().UnsafePointer())
}

func find(owner any, path ...string) reflect.Value {
	v := reflect.ValueOf(owner)
	for _, name := range path {
		for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
			v = v.Elem()
		}
		v = v.FieldByName(name)
		if !v.IsValid() {
			panic(fmt.Sprintf("%T has no field %q", owner, path))
		}
	}
	return v
}
