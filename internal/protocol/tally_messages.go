package protocol

import (
	"reflect"
)

var tallyMessageTypes = []reflect.Type{}
