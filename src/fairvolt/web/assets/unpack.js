// The reverse of packing.py.

/** A packed array of two dimensions. It stays as whole numbers until a row is asked for. */
class Sheet {
  constructor(counts, rows, perUnit, missing) {
    Object.assign(this, { counts, rows, perUnit, missing, columns: rows ? counts.length / rows : 0 });
  }

  row(index) {
    const { counts, columns, perUnit, missing } = this;
    const values = new Float64Array(columns);
    for (let i = 0, at = index * columns; i < columns; i++, at++) {
      values[i] = counts[at] === missing ? NaN : counts[at] / perUnit;
    }
    return values;
  }

  at(row, column) {
    const count = this.counts[row * this.columns + column];
    return count === this.missing ? NaN : count / this.perUnit;
  }

  allRows() {
    return Array.from({ length: this.rows }, (_, index) => this.row(index));
  }
}

async function inflate(base64) {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  const stream = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("deflate"));
  return new Response(stream).arrayBuffer();
}

async function unpackArray({ packed, shape, per_unit, bytes, origin = 0 }) {
  if (bytes === 8) return new Float64Array(await inflate(packed));
  const counts = new (bytes === 2 ? Int16Array : Int32Array)(await inflate(packed));
  const columns = shape.at(-1);
  for (let i = columns; i < counts.length; i++) counts[i] += counts[i - columns];
  const sheet = new Sheet(counts, shape.length === 2 ? shape[0] : 1, per_unit, -(2 ** (8 * bytes - 1)));
  return shape.length === 2 ? sheet : sheet.row(0).map((value) => value + origin);
}

/** Replaces, in place, each packed array among an object's properties at any depth. */
async function unpack(data) {
  await Promise.all(
    Object.entries(data).map(async ([key, value]) => {
      if (value === null || typeof value !== "object" || Array.isArray(value)) return;
      data[key] = await (typeof value.packed === "string" ? unpackArray(value) : unpack(value));
    }),
  );
  return data;
}
