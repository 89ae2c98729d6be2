//! XML as a small tree, read within bounds and written so that any text stays text.
//!
//! roxmltree says what is well formed. There is no DTD, and so no entity but XML's own five. Nothing that a document names is ever opened.

use std::{fmt::Display, io};

use quick_xml::{
    Writer,
    events::{BytesDecl, BytesStart, BytesText, Event, attributes::Attribute},
};
use roxmltree::{Document, Node, ParsingOptions};

/// Of a `Document` or its header, and of the envelope around them.
const MAX_DEPTH: usize = 16;

/// Of one element.
const MAX_ATTRIBUTES: u32 = 8;

/// The namespaces in scope, summed over the elements that declare any.
const MAX_BINDINGS: u32 = 16_384;

/// The namespaces that one element declares. The parser takes the square of their number.
const MAX_DECLARATIONS: usize = 64;

/// A message's namespace is this and its name, such as `pacs.008.001.08`.
const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// Every element's is compared with the document's, so a long one would cost the square of a message's size.
const MAX_NAMESPACE_BYTES: usize = 256;

const SCHEMA_INSTANCE: &str = "http://www.w3.org/2001/XMLSchema-instance";

type Error = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Element {
    /// Without its prefix. One of another namespace than the document's has a name that no message has.
    pub name: String,
    pub attributes: Vec<(String, String)>,
    pub text: String,
    pub children: Vec<Element>,
}

/// The element at the start of `path`, such as `Rsn/Cd`, with `text` at its end.
pub fn leaf(path: &str, text: impl Display) -> Option<Element> {
    Some(nested(path, Element { text: legal(&text.to_string()), ..Element::default() }))
}

/// The same with children. It is left out if all of them are.
pub fn branch(path: &str, children: impl IntoIterator<Item = Option<Element>>) -> Option<Element> {
    let children = Vec::from_iter(children.into_iter().flatten());
    (!children.is_empty()).then(|| nested(path, Element { children, ..Element::default() }))
}

fn nested(path: &str, last: Element) -> Element {
    let Some((name, rest)) = path.split_once('/') else {
        return Element { name: path.to_owned(), ..last };
    };
    Element { name: name.to_owned(), children: vec![nested(rest, last)], ..Element::default() }
}

/// Replaces the characters that XML cannot hold, even escaped.
pub fn legal(text: &str) -> String {
    text.replace(is_illegal, "\u{fffd}")
}

fn is_illegal(character: char) -> bool {
    !matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// One message.
pub struct File {
    /// Such as `pacs.008.001.08`.
    pub name: String,
    pub document: Element,
    /// Its business application header.
    pub header: Option<Element>,
}

/// Reads a `Document`, which may follow an `AppHdr` in envelopes of any names that have nothing else.
pub fn read(bytes: &[u8]) -> Result<File, Error> {
    let text = str::from_utf8(bytes).or(Err("it is not UTF-8"))?;
    // No tag has a `<` inside it.
    if text.split('<').any(|tag| tag.matches("xmlns").nth(MAX_DECLARATIONS).is_some()) {
        Err(format!("an element declares more than {MAX_DECLARATIONS} namespaces"))?;
    }
    let options = ParsingOptions {
        attributes_limit: MAX_ATTRIBUTES,
        namespaces_limit: MAX_BINDINGS,
        ..ParsingOptions::default()
    };
    let document = Document::parse_with_options(text, options).map_err(|error| {
        use roxmltree::Error::*;
        match error {
            DtdDetected => "it has a DOCTYPE".to_owned(),
            UnclosedRootNode | UnexpectedEndOfStream => "it is cut short".to_owned(),
            error => format!("it is not one Document of well-formed XML: {error}"),
        }
    })?;
    check_spellings(text.trim_start_matches('\u{feff}'))?;
    let (mut root, mut header) = (document.root_element(), None);
    for _ in 0..MAX_DEPTH {
        let has_text = root.children().any(|it| it.is_text() && !is_blank(it.text()));
        if root.tag_name().name() == "Document" || has_text {
            break;
        }
        match Vec::from_iter(root.children().filter(Node::is_element).take(3))[..] {
            [only] => root = only,
            [first, second] if header.is_none() => (header, root) = (Some(first), second),
            _ => break,
        }
    }
    let (name, document) = part(root, "Document", "")?;
    let header = header.map(|it| part(it, "AppHdr", "head.001.")).transpose()?;
    Ok(File { name, document, header: header.map(|it| it.1) })
}

fn is_blank(text: Option<&str>) -> bool {
    text.is_none_or(|it| it.trim_ascii().is_empty())
}

/// The name of the message whose root this is, which must begin with `family`, and its tree.
fn part(root: Node, tag: &str, family: &str) -> Result<(String, Element), Error> {
    let namespace = root.tag_name().namespace().unwrap_or_default();
    let name = namespace.strip_prefix(NAMESPACE);
    let name = name.filter(|it| root.tag_name().name() == tag && it.starts_with(family));
    let name = name.ok_or(format!("it is not one {tag} in a namespace {NAMESPACE}{family}…"))?;
    Ok((name.to_owned(), element(root, namespace, 1)?))
}

/// What the parser lets pass, and leaves out of its tree: a declaration's values, and stray colons in names.
fn check_spellings(text: &str) -> Result<(), Error> {
    let mut reader = quick_xml::Reader::from_str(text);
    loop {
        let is_stray = match reader.read_event()? {
            Event::Decl(declaration) => check_declaration(&declaration, text).map(|()| false)?,
            Event::Start(tag) | Event::Empty(tag) => {
                let is_stray = |Attribute { key, value }| {
                    key.0.starts_with(':') || (key.0.starts_with("xmlns:") && value.is_empty())
                };
                tag.starts_with(':') || tag.attributes().with_checks(false).flatten().any(is_stray)
            }
            Event::End(tag) => tag.starts_with(':'),
            Event::PI(instruction) => instruction.target().contains(':'),
            Event::Eof => return Ok(()),
            _ => false,
        };
        if is_stray {
            Err("it has a prefix that names no namespace")?;
        }
    }
}

fn check_declaration(declaration: &str, text: &str) -> Result<(), Error> {
    for attribute in BytesStart::from_content(declaration, "xml".len()).attributes() {
        let attribute = attribute?;
        let (name, value) = (attribute.key.0, &*attribute.value);
        let is = |encoding| value.eq_ignore_ascii_case(encoding);
        match (name, value) {
            ("version", "1.0" | "1.1") | ("standalone", "yes" | "no") => {}
            ("encoding", _) if is("UTF-8") || (is("US-ASCII") && text.is_ascii()) => {}
            ("encoding", _) => Err(format!("it declares {value}, and not UTF-8"))?,
            _ => Err(format!("its declaration has a wrong {name}"))?,
        }
    }
    Ok(())
}

/// Comments and processing instructions are no part of it.
fn element(node: Node, document: &str, depth: usize) -> Result<Element, Error> {
    let namespace = node.tag_name().namespace().unwrap_or_default();
    if depth > MAX_DEPTH {
        Err(format!("it is nested more than {MAX_DEPTH} deep"))?;
    }
    if namespace.len() > MAX_NAMESPACE_BYTES {
        Err(format!("a namespace has more than {MAX_NAMESPACE_BYTES} bytes"))?;
    }
    let name = |is_own, name| format!("{}{name}", if is_own { "" } else { "foreign:" });
    let attributes = (node.attributes())
        .filter(|it| (it.namespace(), it.name()) != (Some(SCHEMA_INSTANCE), "schemaLocation"))
        .map(|it| (name(it.namespace().is_none(), it.name()), it.value().to_owned()));
    let children = node.children().filter(Node::is_element);
    Ok(Element {
        name: name(namespace == document, node.tag_name().name()),
        attributes: attributes.collect(),
        text: node.children().filter(Node::is_text).filter_map(|it| it.text()).collect(),
        children: children.map(|it| element(it, document, depth + 1)).collect::<Result<_, _>>()?,
    })
}

/// The file of the message that has this name and this body.
pub fn write(name: &str, body: Option<Element>) -> Vec<u8> {
    let mut document = branch("Document", [body]).expect("every message has a header");
    document.attributes.push(("xmlns".to_owned(), format!("{NAMESPACE}{name}")));
    let mut writer = Writer::new_with_indent(Vec::new(), b' ', 1);
    (writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None))))
        .and_then(|()| document.write(&mut writer))
        .expect("it is written to memory");
    writer.into_inner()
}

impl Element {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        self.children.is_empty() && self.attributes.is_empty() && self.text.trim_ascii().is_empty()
    }

    /// The text of the first element at `path`, without the spaces around it.
    pub fn peek(&self, path: &str) -> Option<&str> {
        let found = (path.split('/'))
            .try_fold(self, |it, name| it.children.iter().find(|child| child.name == name));
        Some(found?.text.trim_ascii())
    }

    /// Removes the first element at `path`, and any parent which that leaves empty.
    pub fn take(&mut self, path: &str) -> Option<Self> {
        let (name, rest) = path.split_once('/').unwrap_or((path, ""));
        let index = self.children.iter().position(|child| child.name == name)?;
        if rest.is_empty() {
            return Some(self.children.remove(index));
        }
        let taken = self.children[index].take(rest)?;
        if self.children[index].is_empty() {
            self.children.remove(index);
        }
        Some(taken)
    }

    /// Removes every child that has this name.
    pub fn take_all(&mut self, name: &str) -> Vec<Self> {
        self.children.extract_if(.., |child| child.name == name).collect()
    }

    fn write(&self, writer: &mut Writer<Vec<u8>>) -> io::Result<()> {
        let attributes = self.attributes.iter().map(|(name, value)| (&**name, &**value));
        let tag = writer.create_element(&self.name).with_attributes(attributes);
        match &self.children[..] {
            [] => tag.write_text_content(BytesText::new(&self.text))?,
            all => {
                tag.write_inner_content(|it| all.iter().try_for_each(|child| child.write(it)))?
            }
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_text_comes_back_as_text_but_for_what_xml_forbids() {
        let text = " </A><B x='1'>&amp; ]]> \"é\"\r\n\t";
        let mut document =
            read(&write("m", leaf("A", format!("{text}\0\u{ffff}")))).unwrap().document;
        assert_eq!(document.take("A").unwrap().text, format!("{text}\u{fffd}\u{fffd}"));
        assert!(document.is_empty());
    }

    #[test]
    fn only_well_formed_xml_is_read() {
        let file = |head, inner, foot| {
            read(
                format!("{head}<Document xmlns='{NAMESPACE}m'>{inner}</Document>{foot}").as_bytes(),
            )
        };
        for inner in [
            "<A>1<?xml version='1.0'?>00.00</A>",
            "<A>]]></A>",
            "<A b='<'/>",
            "<A b='1'c='2'/>",
            "<A b='\u{1}'/>",
            "<!-- \0 -->",
            "<1A/>",
            "<A p:b='1'/>",
        ] {
            assert!(file("", inner, "").is_err(), "{inner}");
        }
        for head in [
            " <?xml version='1.0'?>",
            "<?xml?>",
            "<?xml version='x'?>",
            "<?xml version='1.0' standalone='maybe'?>",
            "<?xml version='1.0' standalone='yes?>'?>",
            "<?xml version='1.0' encoding='ISO-8859-1'?>",
            "<?xml version='1.0'><Document/><?xml version='1.0'?>",
            "&#32;",
            "<![CDATA[]]>",
        ] {
            assert!(file(head, "", "").is_err(), "{head}");
        }
        assert!(file("", "", "<?xml version='1.0'?>").is_err());
        for (count, is_read) in [(64, true), (65, false)] {
            let declared = String::from_iter((0..count).map(|it| format!(" xmlns:p{it}='p'")));
            let inner = format!("<Document xmlns='{NAMESPACE}m'><A{declared}/></Document>");
            assert_eq!(read(inner.as_bytes()).is_ok(), is_read);
        }
        let redeclared = "<A xmlns:p='p' xmlns:q='q'/>".repeat(5_000);
        assert!(file("", &redeclared, "").is_ok());
        let ascii = "<?xml version='1.0' encoding='us-ascii'?><?xml-stylesheet href='a'?>";
        assert_eq!(
            file(ascii, "<A>a<!-- b -->&#233;</A>", "").unwrap().document.peek("A"),
            Some("aé")
        );
        assert!(file(ascii, "<A>é</A>", "").is_err());
    }

    #[test]
    fn no_part_of_a_document_passes_for_a_whole_one() {
        let file = write("m", branch("A", [leaf("B/C", "é & e"), leaf("D", 1)]));
        assert!((0..file.len()).all(|end| read(&file[..end]).is_err()));
        assert!(read(&["\u{feff}".as_bytes(), &file].concat()).is_ok());
        for more in [&b"x"[..], b"<A/>", &file] {
            assert!(read(&[&file, more].concat()).is_err());
        }
    }
}
