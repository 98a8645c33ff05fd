//! Turns a payload into symbols, each with its context. Training and encoding both go this way.

use foldhash::HashMap;

use super::{
    context::{Context, Role},
    lexemes,
    symbol::{END, FIRST_TOKEN, NEW_GLUE, NEW_WORD, Symbol},
};

/// The tokens, by their text.
#[derive(Debug, Default)]
pub(super) struct Vocabulary {
    glue: HashMap<Box<[u8]>, (Symbol, Role)>,
    words: HashMap<Box<[u8]>, Symbol>,
}

impl Vocabulary {
    pub fn new(tokens: &[(Role, Box<[u8]>)]) -> Self {
        let mut vocabulary = Self::default();
        for ((role, text), symbol) in tokens.iter().zip(FIRST_TOKEN..) {
            match role {
                Role::Word => drop(vocabulary.words.insert(text.clone(), symbol)),
                _ => drop(vocabulary.glue.insert(text.clone(), (symbol, *role))),
            }
        }
        vocabulary
    }

    /// Shows `visit` each symbol of `payload`, with its context and any text that has to be spelled.
    #[inline]
    pub fn symbols(&self, payload: &[u8], mut visit: impl FnMut(Context, Symbol, &[u8])) {
        let mut context = Context::default();
        lexemes::values(payload, |glue, value| {
            if !glue.is_empty() {
                let (symbol, role) = self.glue.get(glue).copied().unwrap_or((NEW_GLUE, Role::Into(0)));
                visit(context, symbol, if symbol == NEW_GLUE { glue } else { &[] });
                context = context.after_token(role);
            }
            if let Some(symbol) = self.words.get(value) {
                visit(context, *symbol, &[]);
                context = context.after_token(Role::Word);
                return;
            }
            lexemes::parts(value, |part| {
                if let [byte] = *part {
                    visit(context, byte.into(), &[]);
                    context = context.after_byte(byte);
                } else {
                    let symbol = self.words.get(part).copied().unwrap_or(NEW_WORD);
                    visit(context, symbol, if symbol == NEW_WORD { part } else { &[] });
                    context = context.after_token(Role::Word);
                }
            });
        });
        visit(context, END, &[]);
    }
}

/// Each symbol of a spelling, with the symbol before it.
pub(super) fn spelling(text: &[u8]) -> impl Iterator<Item = (Symbol, Symbol)> {
    let letters = text.iter().map(|byte| Symbol::from(*byte));
    [END].into_iter().chain(letters.clone()).zip(letters.chain([END]))
}
