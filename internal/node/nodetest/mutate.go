package nodetest

import (
	"math"
	"reflect"
	"slices"
	"testing"
)

// mutationSize is the length of one instruction of a program: two bytes select a value, and one the change.
const mutationSize = 3

// AddMutationSeeds calls add with programs that between them reach most fields of a message.
func AddMutationSeeds(f *testing.F, add func(program []byte)) {
	f.Helper()
	add(nil)
	for valueIndex := range byte(24) {
		add([]byte{0, valueIndex, valueIndex})
	}
}

// Mutate changes the exported fields of the value that target points to, as program directs. Unlike a change of
// encoded bytes, the result always decodes, and a program means the same for messages with other random keys.
func Mutate(target any, program []byte) {
	const maxMutationCount = 8
	for instruction := range slices.Chunk(program[:min(len(program)/mutationSize, maxMutationCount)*mutationSize], mutationSize) {
		values := listValues(reflect.ValueOf(target).Elem())
		mutateValue(values[(int(instruction[0])<<8|int(instruction[1]))%len(values)], int(instruction[2]))
	}
}

// listValues returns value and the values that it contains. A byte string is one value.
func listValues(value reflect.Value) []reflect.Value {
	const maxElementCount = 8
	values := []reflect.Value{value}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		values = append(values, listValues(value.Elem())...)
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			if field.CanSet() {
				values = append(values, listValues(field)...)
			}
		}
	case kind == reflect.Slice && value.Type() != reflect.TypeFor[[]byte]():
		for index := range min(value.Len(), maxElementCount) {
			values = append(values, listValues(value.Index(index))...)
		}
	}
	return values
}

func mutateValue(value reflect.Value, operand int) {
	const operationCount = 6
	operation, argument := operand%operationCount, operand/operationCount
	switch kind := value.Kind(); {
	case operation == 0:
		value.SetZero()
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.CanInt():
		value.SetInt([]int64{value.Int() + int64(argument), value.Int() - int64(argument), math.MaxInt64, math.MinInt64, value.Int() + 60}[operation-1])
	case value.CanUint():
		value.SetUint([]uint64{uint64(argument), value.Uint() ^ 1<<argument, value.Uint() / 2, value.Uint() + 1, math.MaxUint64}[operation-1])
	case kind == reflect.String:
		value.SetString([]string{"rejected", "enroll_first", "-1", "1e999", "\x00"}[operation-1])
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	case kind == reflect.Slice && (operation == 1 || value.Len() == 0):
		value.Set(reflect.AppendSlice(value, reflect.MakeSlice(value.Type(), argument+1, argument+1)))
	case kind == reflect.Slice && operation == 2:
		value.SetLen(value.Len() - 1 - argument%value.Len())
	case kind == reflect.Slice && operation == 3:
		value.Set(reflect.AppendSlice(value, value))
	case kind == reflect.Slice && operation == 4:
		reflect.Swapper(value.Interface())(0, argument%value.Len())
	case kind == reflect.Slice || kind == reflect.Array:
		mutateValue(value.Index(argument%value.Len()), 4)
	}
}
