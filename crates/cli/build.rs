//! Aligns the program to 2 MiB, so that Linux can map its code with huge pages: journal/the-build.md.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}
