//! The multiplication and the squaring of [`FmaField`](crate::field::fma::FmaField), as assembly text.
//!
//! They are most of an aggregator's CPU time, and need all 16 vector registers. Given intrinsics, the
//! compiler adds a fifth more instructions for spills, copies and constants. `avx2.rs` assembles the
//! text, and `bounds/interpreter.rs` runs the same text on intervals.
//!
//! A product of limbs has 85 bits, and an `f64` has 53. Each column of products is summed onto a bias
//! whose last mantissa bit is at least the unit of the next limb. The rounded sum is the column's high
//! part, and the rounding errors add up to its low part.
//!
//! With u = 2^85, so that u^3 = 19, let E and O be the polynomials in u of the even and the odd limbs.
//! The even columns of a product are then 2EE' + uOO', and the odd ones EO' + OE'.
//!
//! | operand | content |
//! |---|---|
//! | `left`, `right`, `constants` | addresses of the factors' limbs, and of [`CONSTANTS`] in every lane |
//! | `spill` | address of space for six vectors |
//! | `h0` to `h5` | the columns' high parts. At the end, `h5` is limb 0, and the others are limbs 1 to 5 |
//! | `l0` to `l5` | the columns' low parts |
//! | `a`, `b`, `c` | factors |
//! | `t` | a temporary |

use crate::field::fma::{get_bias, get_radix};

/// A partial sum of a multiplication can exceed the final one, and needs twice the range of a square's.
const PRODUCT_BIAS: f64 = 2.0 * get_bias(1);

/// A square's column carries its bias into the next, which starts that much lower. Only the last bias
/// then has to be subtracted.
const fn get_square_bias(column: usize) -> f64 {
    match column {
        0 => get_bias(1),
        _ => get_bias(column + 1) - get_bias(column) / get_radix(column + 1),
    }
}

/// Defines [`CONSTANTS`], and `constant!`, which expands to a memory operand.
macro_rules! define_constants {
    ($($index:literal $name:ident = $value:expr;)*) => {
        pub const CONSTANTS: [f64; [$($index),*].len()] = {
            let mut values = [f64::NAN; _];
            $(values[$index] = $value;)*
            values
        };

        macro_rules! constant {
            $(($name) => { memory!(constants, $index) };)*
        }
    };
}

define_constants! {
    0 two = 2.0;
    1 nineteen = 19.0;
    2 product_bias = PRODUCT_BIAS;
    3 wrapped_product_bias = 19.0 * PRODUCT_BIAS;
    4 even_radix = get_radix(0);
    5 odd_radix = get_radix(1);
    6 even_unit = 1.0 / get_radix(0);
    7 odd_unit = 1.0 / get_radix(1);
    8 wrapped_unit = 19.0 / get_radix(0);
    9 square_bias_0 = get_square_bias(0);
    10 square_bias_1 = get_square_bias(1);
    11 square_bias_2 = get_square_bias(2);
    12 square_bias_3 = get_square_bias(3);
    13 square_bias_4 = get_square_bias(4);
    14 square_bias_5 = get_square_bias(5);
    15 wrapped_square_bias = 19.0 * get_bias(0);
}

macro_rules! memory {
    ($base:ident, $index:literal) => {
        concat!("[{", stringify!($base), "} + 32 * ", $index, "]")
    };
}

/// An operand is a register, `[base index]` or `[constant]`.
macro_rules! operand {
    ([$base:ident $index:literal]) => {
        memory!($base, $index)
    };
    ([$name:ident]) => {
        constant!($name)
    };
    ($immediate:literal) => {
        $immediate
    };
    ($register:ident) => {
        concat!("{", stringify!($register), "}")
    };
}

/// Expands a list of instructions and of the following compound operations into text.
macro_rules! assemble {
    // Starts a column with `left * right` added to `initial`.
    (@start_column $high:tt $low:tt $initial:tt $left:tt $right:tt) => {
        assemble! {
            vmovapd $high, $initial;
            vfmadd231pd $high, $left, $right;
            vsubpd $low, $high, $initial;
            vfmsub231pd $low, $left, $right;
        }
    };
    (@add_product $high:tt $low:tt $left:tt $right:tt) => {
        assemble! {
            vmovapd t, $high;
            vfmadd231pd $high, $left, $right;
            vsubpd t, $high, t;
            vfmsub231pd t, $left, $right;
            vaddpd $low, $low, t;
        }
    };
    // Starts three columns with `factor * (a + bu + cu^2)`.
    (@start_rows ($h0:tt $h1:tt $h2:tt) ($l0:tt $l1:tt $l2:tt) ($i0:tt $i1:tt $i2:tt) $factor:tt) => {
        assemble! {
            start_column $h0, $l0, $i0, $factor, a;
            start_column $h1, $l1, $i1, $factor, b;
            start_column $h2, $l2, $i2, $factor, c;
        }
    };
    // Multiplies the polynomial `y + zu + xu^2` by u, and adds `factor` times the result.
    (@add_row ($h0:tt $h1:tt $h2:tt) ($l0:tt $l1:tt $l2:tt) $factor:tt ($x:tt $y:tt $z:tt)) => {
        assemble! {
            vmulpd $x, $x, [nineteen];
            add_product $h1, $l1, $factor, $y;
            add_product $h2, $l2, $factor, $z;
            add_product $h0, $l0, $factor, $x;
        }
    };
    // Sets three columns to P plus the product of `a + bu + cu^2` and three limbs of `left`.
    (@continue_shared_sums $highs:tt ($l0:tt $l1:tt $l2:tt) $factor:tt ($i:tt $j:tt $k:tt)) => {
        assemble! {
            vmovapd $factor, [left $i];
            start_rows $highs, ($l0 $l1 $l2), (l1 l3 l5), $factor;
            vaddpd $l0, $l0, [spill 0];
            vaddpd $l1, $l1, [spill 1];
            vaddpd $l2, $l2, [spill 2];
            vmovapd $factor, [left $j];
            add_row $highs, ($l0 $l1 $l2), $factor, (c a b);
            vmovapd $factor, [left $k];
            add_row $highs, ($l0 $l1 $l2), $factor, (b c a);
        }
    };
    // Loads `first`, and applies an instruction to it.
    (@compute $result:tt $mnemonic:ident $first:tt $second:tt $third:tt) => {
        assemble! {
            vmovapd $result, $first;
            $mnemonic $result, $second, $third;
        }
    };
    (@split_limb $limb:tt $carry:tt) => {
        assemble! {
            // To the nearest integer, without an exception.
            vroundpd $carry, $limb, 8;
            vsubpd $limb, $limb, $carry;
        }
    };
    // Adds each column's low part to the previous column's high part, doubles the limbs in
    // `doubled`, and carries once.
    (@finish_limbs $wrapped_bias:tt ($l0:tt $l2:tt $l4:tt) ($($doubled:tt)*)) => {
        assemble! {
            vmovapd t, [nineteen];
            vfmsub213pd h5, t, $wrapped_bias;
            vmovapd t, [odd_radix];
            vfmadd231pd h0, l1, [even_radix];
            vfmadd231pd h1, t, $l2;
            vfmadd231pd h2, l3, [even_radix];
            vfmadd231pd h3, t, $l4;
            vfmadd231pd h4, l5, [even_radix];
            vfmadd231pd h5, t, $l0;
            $(vaddpd $doubled, $doubled, $doubled;)*
            split_limb h0, l0;
            split_limb h1, l1;
            split_limb h2, l2;
            split_limb h3, l3;
            split_limb h4, l4;
            split_limb h5, l5;
            vfmadd231pd h1, l0, [even_unit];
            vfmadd231pd h2, l1, [odd_unit];
            vfmadd231pd h3, l2, [even_unit];
            vfmadd231pd h4, l3, [odd_unit];
            vfmadd231pd h5, l4, [wrapped_unit];
            vfmadd231pd h0, l5, [odd_unit];
        }
    };
    (@$mnemonic:ident $first:tt $($other:tt)*) => {
        concat!(stringify!($mnemonic), " ", operand!($first), $(", ", operand!($other),)* "\n")
    };
    ($($operation:ident $($operand:tt),*;)*) => {
        concat!($(assemble!(@$operation $($operand)*)),*)
    };
}

/// Takes 27 limb products instead of 36. The even and the odd columns both continue the sums of
/// P = (2E + O)E', by O(uO' - E') and by E(O' - 2E').
macro_rules! assemble_multiplication {
    () => {
        assemble! {
            // The high parts of P go to l1, l3 and l5.
            vmovapd a, [right 0];
            vmovapd b, [right 2];
            vmovapd c, [right 4];
            vmovapd h3, [two];
            vmovapd h5, [product_bias];
            compute h1, vfmadd213pd, [left 0], h3, [left 1];
            start_rows (l1 l3 l5), (l0 l2 l4), (h5 h5 h5), h1;
            compute h1, vfmadd213pd, [left 2], h3, [left 3];
            add_row (l1 l3 l5), (l0 l2 l4), h1, (c a b);
            compute h1, vfmadd213pd, [left 4], h3, [left 5];
            add_row (l1 l3 l5), (l0 l2 l4), h1, (b c a);
            vmovapd [spill 0], l0;
            vmovapd [spill 1], l2;
            vmovapd [spill 2], l4;

            vmovapd t, [nineteen];
            compute a, vfmsub213pd, [right 5], t, [right 0];
            compute b, vsubpd, [right 1], b, [right 2];
            compute c, vsubpd, [right 3], c, [right 4];
            continue_shared_sums (h0 h2 h4), (l0 l2 l4), h1, (1 3 5);
            vmovapd [spill 3], l0;
            vmovapd [spill 4], l2;
            vmovapd [spill 5], l4;
            vmovapd l2, h5;

            compute a, vfnmadd213pd, [right 0], h3, [right 1];
            compute b, vfnmadd213pd, [right 2], h3, [right 3];
            compute c, vfnmadd213pd, [right 4], h3, [right 5];
            continue_shared_sums (h1 h3 h5), (l1 l3 l5), l0, (0 2 4);

            vsubpd h0, h0, l2;
            vsubpd h1, h1, l2;
            vsubpd h2, h2, l2;
            vsubpd h3, h3, l2;
            vsubpd h4, h4, l2;
            finish_limbs [wrapped_product_bias], ([spill 3] [spill 4] [spill 5]), ();
        }
    };
}

/// Takes 21 limb products, of `left` alone. With `doubled`, it gives twice the square.
macro_rules! assemble_squaring {
    (doubled) => {
        assemble_squaring!(h0 h1 h2 h3 h4 h5)
    };
    ($($doubled:ident)*) => {
        assemble! {
            compute a, vaddpd, [left 0], a, a;
            compute b, vaddpd, [left 2], b, b;
            compute c, vaddpd, [left 4], c, c;
            start_column h0, l0, [square_bias_0], a, [left 0];
            start_column h1, l1, [square_bias_1], a, [left 1];
            start_column h2, l2, [square_bias_2], a, b;
            start_column h3, l3, [square_bias_3], a, [left 3];
            start_column h4, l4, [square_bias_4], a, c;
            start_column h5, l5, [square_bias_5], a, [left 5];
            vmulpd a, c, [nineteen];
            add_product h0, l0, a, b;
            add_product h2, l2, a, [left 4];
            compute a, vmulpd, [left 5], a, [nineteen];
            add_product h1, l1, b, a;
            add_product h3, l3, b, [left 1];
            add_product h4, l4, b, [left 2];
            add_product h5, l5, b, [left 3];
            compute b, vmulpd, [left 3], b, [nineteen];
            add_product h0, l0, b, [left 3];
            add_product h1, l1, c, b;
            compute b, vaddpd, [left 3], b, b;
            add_product h2, l2, b, a;
            add_product h3, l3, c, a;
            add_product h4, l4, a, [left 5];
            vmovapd b, [left 1];
            add_product h5, l5, c, b;
            vaddpd c, b, b;
            add_product h0, l0, c, a;
            add_product h2, l2, b, b;
            add_product h4, l4, c, [left 3];
            finish_limbs [wrapped_square_bias], (l0 l2 l4), ($($doubled)*);
        }
    };
}
