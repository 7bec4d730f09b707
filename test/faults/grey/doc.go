// Package grey gives Requorum and stock etcd the same slow, hung and half-cut parts, side by side.
package grey
