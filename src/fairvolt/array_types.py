"""More annotations for the arguments of kernels. A `Given` array may be read-only, and a `Table` has two axes."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import array_of
from fairvolt.units import Array

Int8s = Annotated[Array, array_of(np.int8)]
Int16s = Annotated[Array, array_of(np.int16)]
Int32s = Annotated[Array, array_of(np.int32)]
Uint8s = Annotated[Array, array_of(np.uint8)]
Uint16s = Annotated[Array, array_of(np.uint16)]
Uint32s = Annotated[Array, array_of(np.uint32)]
Uint64s = Annotated[Array, array_of(np.uint64)]
Complexes = Annotated[Array, array_of(complex)]

GivenIndices = Annotated[Array, array_of(np.intp, read_only=True)]
GivenFlags = Annotated[Array, array_of(bool, read_only=True)]
GivenDoubles = Annotated[Array, array_of(np.float64, read_only=True)]
GivenUint32s = Annotated[Array, array_of(np.uint32, read_only=True)]
GivenComplexes = Annotated[Array, array_of(complex, read_only=True)]

FloatTable = Annotated[Array, array_of(np.float32, 2)]
FlagTable = Annotated[Array, array_of(bool, 2)]
DoubleTable = Annotated[Array, array_of(np.float64, 2)]
IndexTable = Annotated[Array, array_of(np.intp, 2)]
GivenDoubleTable = Annotated[Array, array_of(np.float64, 2, read_only=True)]
