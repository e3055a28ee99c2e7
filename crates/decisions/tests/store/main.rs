//! Tests of the disk store through its public interface.

mod damage;
mod marker;
mod model;
mod parser;
mod retention;
mod support;
