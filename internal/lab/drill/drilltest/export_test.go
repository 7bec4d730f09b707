package drilltest

var Bound = bound
