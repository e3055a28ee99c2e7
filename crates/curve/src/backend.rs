//! Selection of a backend at run time.

use std::sync::LazyLock;

/// The environment variable that forces a backend, for tests and measurements.
const BACKEND_VARIABLE: &str = "NILHAVEN_CURVE_BACKEND";

/// An implementation of the arithmetic that this processor can run. All give identical results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend(InstructionSet);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Ifma,
    #[cfg(target_arch = "x86_64")]
    Fma,
    Portable,
}

/// `NILHAVEN_CURVE_BACKEND` names no backend that this processor can run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{BACKEND_VARIABLE} is {name:?}, but this processor supports only: {}", supported_names.join(", "))]
pub struct UnsupportedBackend {
    name: String,
    supported_names: Vec<&'static str>,
}

impl Backend {
    /// Lists the backends that this processor can run, fastest first.
    pub fn list_supported() -> Vec<Self> {
        let mut backends = Vec::new();
        #[cfg(target_arch = "x86_64")]
        {
            if is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512dq")
                && is_x86_feature_detected!("avx512ifma")
            {
                backends.push(Self(InstructionSet::Ifma));
            }
            if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
                backends.push(Self(InstructionSet::Fma));
            }
        }
        backends.push(Self(InstructionSet::Portable));
        backends
    }

    /// Returns the backend that `NILHAVEN_CURVE_BACKEND` names, or the fastest if it is unset or empty.
    pub fn from_environment() -> Result<Self, UnsupportedBackend> {
        let name = std::env::var_os(BACKEND_VARIABLE).unwrap_or_default();
        let backends = Self::list_supported();
        let selected = backends
            .iter()
            .find(|backend| name.is_empty() || name == backend.name());
        selected.copied().ok_or_else(|| UnsupportedBackend {
            name: name.to_string_lossy().into_owned(),
            supported_names: backends.iter().map(|backend| backend.name()).collect(),
        })
    }

    /// Returns the cached result of [`from_environment`](Self::from_environment).
    ///
    /// # Panics
    /// If that is an error.
    pub fn get_active() -> Self {
        static ACTIVE: LazyLock<Backend> =
            LazyLock::new(|| Backend::from_environment().unwrap_or_else(|error| panic!("{error}")));
        *ACTIVE
    }

    /// Returns `avx512-ifma`, `avx2-fma` or `portable`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Ifma => "avx512-ifma",
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Fma => "avx2-fma",
            InstructionSet::Portable => "portable",
        }
    }

    pub(crate) fn instruction_set(self) -> InstructionSet {
        self.0
    }
}

/// Calls a function that is generic over the field, with the field of `$backend`.
macro_rules! dispatch {
    ($backend:expr, $($function:ident)::+($($argument:expr),*)) => {
        match $backend.instruction_set() {
            #[cfg(target_arch = "x86_64")]
            $crate::backend::InstructionSet::Ifma => {
                $($function)::+::<$crate::field::ifma::IfmaField<std::arch::x86_64::__m512i>>($($argument),*)
            }
            #[cfg(target_arch = "x86_64")]
            $crate::backend::InstructionSet::Fma => {
                $($function)::+::<$crate::field::fma::FmaField<std::arch::x86_64::__m256d>>($($argument),*)
            }
            $crate::backend::InstructionSet::Portable => {
                $($function)::+::<$crate::field::portable::PortableField>($($argument),*)
            }
        }
    };
}
pub(crate) use dispatch;
